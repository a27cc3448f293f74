# KA5: Some traces hide their losses in silence

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

A list of 1,000 lost packets read as 1,000 received with no loss. A column of frame numbers could do the same, and a lone −1 for "no report" passed
for a late packet.

## Cause

Each is also the honest log of a walk that lost less. Guards knew only special shapes.

## Fix

A walk of sequence numbers that shows no loss needs `sent` or `first`. Any negative loss after a loss needs `surplus`, as in
[KA33](KA33-duplicates-shorten-an-outage.md). Losses that leave no mark at all are [V120](V120-losses-that-leave-no-mark.md).

## Cost

A walk that truly lost nothing needs a key.

## Test

`tests/cases`, case KA5.
