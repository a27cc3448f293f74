# KA16: A lasting delay leaves decodes `in_doubt`

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

From 1 s on, all that passed to or from a host took 0.2 s longer, with 0.15 s to decode. 1,920 of 2,160 outcomes were `in_doubt`. With either way alone, none is.

## Cause

The host times its blocks by the tight bounds that it had before. Each later reading is looser by the delay of its question, so it confirms none of them.

No evidence can confirm them. Had the host frozen for 0.2 s, and only the way to it slowed, by 0.4 s, every node would see the same: see [J211](J211-freeze-and-slower-way-back.md).

## Test

`tests/cases`, case KA16, which is expected to fail.
