# S141: A slowed chain fades too seldom

Status: fixed
Found by: a reviewer of the SINR channel, who is a model, against true fading.

## How it showed

Good seats got too few repair packets. Layers with none or one failed up to 1.09% of their blocks under true Rice fading, where 0.5% was planned.

## Cause

Fading above 10 Hz, and very brief fades, were slowed at the same loss. Longer fades were taken to be the safe side, but they are also fewer. The chain also cut the BLER curve off at a half,
and a strong line of sight mostly just grazes that curve.

## Fix

Rare fades begin as often as the BLER truly passes 10%, and keep their length. The curve's own variance lowers the Rician factor. [sinr.md](../decisions/sinr.md) has the figures.

## Cost

None in the median up to k = 10. At k = 100 and up to 2 Hz, the median waste rose from 1 to 47%.

## Test

`RadioOdds.FastFadingStrikesABlockWithNothingToSpareAsOftenAsItTrulyDoes`.
