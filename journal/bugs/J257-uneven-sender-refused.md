# J257: An uneven sender's sound file is refused

Status: open
Found by: generated files, whose generators a model wrote.

## How it showed

A file with every row is refused if some frames have no packet, or if an uneven sender stalls. That was 8 of 400
generated files of uneven senders, and 127 of 400 with a stall of 3 s (192 at 96c9162). 0.4.0 read them, as it checked
no times. The offered `where` reads them rightly, and the offered `skips` would invent losses.

## Cause

A frame without packets leaves the same gap as one that was lost.

## Fix

A wider allowance for pauses was tried for J240, and hid outages where bursts are often lost. We keep the refusal, since
it is the error that shows.

## Cost

The user must add `where`.

## Test

`tests/bugs`, case J257. It exits 1.
