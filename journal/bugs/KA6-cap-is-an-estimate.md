# KA6: A live segment within the encoder's cap can be too large

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

Layers of 4 and 2 packets were within a cap of 13, and `encode` threw `BudgetTooSmall` for 21 slots.

## Cause

Only the cap's centre was certified. A layer needs most beyond its weight at about a quarter of its corner, and each layer's need rounds up.

## Fix

Four mixes on each line from a corner through the centre are certified, and a slot for each layer is kept for the rounding between them.
We filled the caps of random plans with 25 random mixes each. They had 2 to 4 layers and 30 to 600 slots, and half had fades.

| Certified | Mixes that threw | Cap over budget, in the first 40 plans |
|---|---|---|
| The centre | 102 of 1,000 | 0.916 |
| The lines, with every count up to 64 packets | 10 of 3,250 | 0.892 |
| The lines in four steps, and a slot for each layer | 0 of 5,750 | 0.859 |

It is still no proof for every mix: [the cap](../decisions/cap.md) shows what one would cost. Each segment is certified before it is sent.
libvpx does not keep to `ladder`'s options, as `ladder` says.

## Cost

Small budgets get a lower cap, as above. Kestrel Arena keeps its cap.

## Test

Case KA6, which fills the caps of 61 budgets with every mix of two layers.
