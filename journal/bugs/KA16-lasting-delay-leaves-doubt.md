# KA16: A lasting delay leaves decodes `in_doubt`

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

From 1 s on, all that passed to or from a host took 0.2 s longer, with 0.15 s to decode. 1,920 of 2,160 outcomes were `in_doubt`. With either way alone, none is.

## Cause

The host times its blocks by the tight bounds that it had before. Each later reading is looser by the delay of its question, so it confirms none of them.

No evidence can confirm them. Had the host frozen for 0.2 s, and only the way to it slowed, by 0.4 s, every node would see the same: see [J211](J211-freeze-and-slower-way-back.md).

## What is mended

Once readings have failed for a second to confirm a decode, the host times its blocks earlier, until they do. It returns to its own bounds with the first tight reading.
Every decode still needs a reading that proves it, so no late one can count.

It moves by 1% of the time. A step was not built: it would take its whole length from the phones of one block, and turn a doubt into their sure misses.

## Cost

Decodes are in doubt until then, which is 1 s for each 10 ms of the delay. With 0.18 s that is 4.8 s, where it was the rest of the run.
The lead pays for the shift, so it is at most 0.4 s. With a longer delay the host stays as it is, and so does the doubt.

## Test

`ProvableClockTest`. `tests/cases`, case KA16, which is expected to fail, and V251 for what is mended.
