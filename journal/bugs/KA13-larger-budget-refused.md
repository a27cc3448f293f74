# KA13: A budget above `min_budget` can be refused

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

A trace lost 10 ms in every 50. Layers of 11 and 10 packets were accepted in 31 to 35 slots, and refused in 30, 36, 37 and 40.

## Cause

The layers took turns slot by slot, so one of them could bear nearly all the losses. A dither only shifts the turns.

## Fix

Before a refusal on a rough channel, the layers take turns of 2, 3, 5, 8 and 13 packets. That accepts 36 and 37.

No fix can accept every larger budget, or make each carry more video. Of 30 or 40 slots, some phones hear only 20, and the video has 21 packets.
So the manual keeps its exception. The search is local, under drift too, and `min_budget` is not claimed to be the least possible.

## Cost

Up to five more attempts for each refusal of several layers on a trace, or on losses that alternate.

## Test

Case KA13.
