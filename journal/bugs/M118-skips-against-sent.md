# M118: A slow spell that is lost whole is refused with the true `sent`

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

A sender had a tenth of its pace for 10 s, and all of that was lost. `skips` is refused: "has 59940 packets, but `sent` is 58200".
The `where` that is also offered replays the outage as 1 s.

## Cause

Of a silence that is over four times as long as its missing numbers, `skips` counts the rest as more packets, and `sent` is held
against those too.

## Fix

A long silence with missing numbers is one outage, with any key or none. Its time is lost, and only its numbers count as packets.
An even stretch would not do: beside one missing number, the arrival before it would take half of the silence.

A silence takes the place of a lost tail only if the two are as long, as when `sent` was worked out from the walk's length.

## Cost

A clock that is set forward just where a number is missing lengthens that outage.

## Test

`tests/cases`, case M118. In `ReplayByTime`: `MissingNumbersLastAsLongAsTheirSilence` and
`ASenderThatStoppedTakesNothingFromALostTail`.
