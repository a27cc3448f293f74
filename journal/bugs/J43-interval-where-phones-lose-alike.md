# J43: The verdict's interval is too narrow where phones lose the same packets

Status: fixed
Found by: the fixer of N6, who is a model, by reading. Another built the case.

## How it showed

On a trace that loses every other slot, 4 intervals of 60 held the mean of 99.83%. Most runs meet no bad draw of rows, and one
that does loses half of its phones in that segment.

N6's own two channels did not show it: 59 and 60 of 60 held. We think that the allowance for an unseen fade covers them.

## Cause

As in N6. The chance that one draw fails two phones came from a formula for independent losses.

## Fix

On any channel with memory or shared fades, it now also takes the planner's sample of merged paths, and the higher counts. The
formula stays for chances too small for 4,096 pairs of paths. 59 intervals of 60 now hold.

## Cost

Four small samples for each such group, whose time we did not measure. A stored run's interval may come out wider.

## Test

`tests/cases`, case J43, and `RareMisses.ABadDrawFailsThePhonesThatLoseTheSamePackets`.
