# U5: Mean loss and worst seats leave out `mode_loss`

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

With all losses in `mode_loss`, `explain` gave a mean loss of 0 for a phone that lost 57%. The worst tenth of the group
was all 2,000 phones.

## Cause

`mean_loss` never reads the modes, so the phones looked alike.

## Fix

`ModeMix` weighs each mode's loss by the slots that the plans send in it. The verdict takes all the run's plans, and
`explain` the one that it replays. A group is cut into tenths if that mean ranges.

## Cost

A verdict on a run with modes reads its plans twice, which was not measured. Such a run that was stored earlier gets new
`worst_seats` and `mean_loss` figures.

## Test

`tests/cases`, case U5. `ModeMix.WeighsEachModesLossByItsSlots`.

`tests/compat` held the two stored runs with modes to the wrong figures. It now holds them to the new ones, as exactly.
Nothing else in them changed.
