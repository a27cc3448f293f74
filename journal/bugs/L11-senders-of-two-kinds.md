# L11: A sender with `kShed` cannot take over from one without

Status: fixed
Found by: an independent tester of the library, who is a model.

## How it showed

With layers a little smaller than foreseen, a `kShed` sender took over from a default one in mid-segment.
Receivers rejected all its datagrams, and got 13 layers of 40.

## Cause

For sizes that were not foreseen, the default sought a certified plan and `kShed` took the run's prices. The
two plans differed in 25 of the 28 such cases that we tried on four examples and that could keep the promises.

## Fix

Both seek the certified plan. `kShed` falls back on the run's prices only where the default would throw.

We weighed having the default certify the quick plan first. That plan sits right at its limit by the tables,
so it would often fail, and the two would differ again. Naming `Oversize` as a fifth input would only have
weakened the promise.

## Cost

With `kShed`, sizes that were not foreseen took about a millisecond to plan. They now take a certificate,
which adds 10 to 150 ms on one core for four examples. With XOR rows it was up to 900 ms, too long for a live
sender. So such segments are now sent in the scenario's plain code, by both kinds of sender. What that costs a
receiver was not measured.

## Test

`tests/cases`, case L11, and `PacketEncoder.GivesTheSameBytesWhetherOrNotItMayShed`.
