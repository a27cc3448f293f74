# KA8: A zone's phones count as misses while its cut heals

Status: fixed
Found by: a [trial on 1,000 machines](../measurements/trials-0.6.md), run by a model.

## How it showed

A cut took nearly 30 s to heal, and 4,043 outcomes at its end were `feed`. That run's record was not traced. Made-up histories give the same result.

## Cause

Once a host heard a collector again, its cut was over. If its links to relays and towers healed later, that was a failed feed, and a sure miss.

## Fix

A batch names the collectors from which its host was cut off, if no bundle has come since. If one of them answered a tower during that cut, and another host had
the slots in good time, the misses are `in_doubt`.

They cannot be `cut_off`. Every node sees the same if the feed fails for good during a cut, and that would then be excused to the run's end.

## Cost

A feed that fails during a host's cut makes a run `incomplete` where it was `broken`.

While a cut spreads, a host that has lost every relay and tower but still hears a collector has a failed feed, as before. A later fault excuses no earlier miss.

## Test

`FaultSweep.ACutThatHealsLinkByLinkLeavesNoSureMiss`. The judge allows that doubt.

## A cut that spreads

That is no bug. Take a feed that fails, and a cut that takes the feed's links first. Until the collectors' links fail too, the two drop the same packets, and are one event.
The blocks that end by then are lost to a host that is within reach, whatever comes later. `Excuses.AnAbsentPhoneWasAwayOrWithinTheAllowanceOfAKill` draws such histories.
