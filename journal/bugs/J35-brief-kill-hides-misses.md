# J35: A brief kill excuses segments that a failed feed had lost

Status: fixed
Found by: the fixer of the rules of absence, who is a model.

## How it showed

A failed feed cost a host two segments, and the run was `broken`. With a kill of 0.1 s before they were
sealed, three segments were `down` and it was `kept`, 2 times of 2.

## Cause

What a host knows of a segment dies with it until 250 ms after the turn. Its successor was `down` for 1 s more,
if it found no feed. A batch's claim fails if the feed was dry beside the time away, but a gap's claim had no such test.

## Fix

A host reports a mark as soon as a slot has been due for half the lead, not counting pauses and cuts of 1.5 s. That is
1 s before the slot can be lost, which leaves time to get past a hanging disk. A second mark ends the failure. A gap is
`in_doubt` where it meets a failure of the process before it or after it. It cannot be a sure miss, since the
phones may have decoded without those slots.

| Option | Why not |
|---|---|
| Owe a segment once its block ends with slots missing | It leaves out the blocks on air, and the successor's wait |
| A mark for each segment | Every mark is a writer in each inventory, and 1,000 hosts would make 600,000 in an outage of ten minutes |
| Marks that reach ahead by doubling | A plain kill after a long failure would be in doubt |
| Only the `progress` file | A hanging disk and a power loss forget it |

The property test found what the first form lacked:

| History | Now |
|---|---|
| A dry feed runs into a pause of 1 s, and the kill follows | Brief time away counts as waiting, as it does for a batch |
| The back end loses its link to all hosts, which restart twice | A process that cannot learn the run leaves its mark if it hears anybody, and not only a collector |
| The same with a full disk, so that the mark stays in memory | The host owes the segments of the failure, and its parents hear of that |

The schedule `hosts_restart_while_the_feed_fails` would have shown the opposite error, by reading. Its feed fails just
before the kill, and the hosts already hold the blocks of their gap. So `progress` now says which blocks the host had whole, and those
stay `down`.

The rule's grain is 1 s. If the feed was dry for less than that both before the kill and after the start, the block on air is `down`.

## Cost

Two records for each failure of a host's feed, and one more write of `progress` for each segment, with no sync. A kill within
a failure leaves about three segments of 1 s in doubt. That includes a kill in a rack that is cut off, where the
host was absent either way. CPU time was not measured.

## Test

`tests/cases`, case J35. `Excuses.NoKillExcusesABlockThatWasLostBeforeIt` and the next test compare each history with the same
one without the kill. The two after them forbid needless doubt. `GapsTest.AFeedThatHadFailedTakesTheBlocksUpToTheDeathOutOfTheGap`.
