# KA14: A few lost hosts leave a run `incomplete`

Status: open
Found by: the [check of the promises](../checks/promise-check-0.6.md), run by a model.

## How it showed

Every drill that lost 3 hosts of 20 was `incomplete`. Each host left 5 to 10 segments `in_doubt`.

## Cause

A host was `gone` only from the block that proved it. That block leaves after the host's links have timed out, and its turn ends 4 s later still.

## What failed

The proof is dated back. A host that runs on either gets its next batch to a collector, or tells a parent within 1.5 s of that deadline. So if neither happened,
it was dead, stopped or cut off from everybody by then. It is `gone` from the turns that a kill at that time would excuse. Until the proof, all of these must hold:

- All three collectors called the roll and stored reports, and both towers are accounted for.
- No parent told of any host's unsaved batches.
- The host's links closed as soon as a dead machine's do, so it did not hang or starve for long.

What its feed had already lost stays in doubt.

| Not built | Against |
|---|---|
| Date it back to when its links closed | By arithmetic, four segments of 1 s stay in doubt, which is 1% of such a drill. |
| Record when each link fell silent | Rolls, batches and towers' records would all grow, and idle links are quiet for 1.5 s anyway. |

That left one segment in doubt for seven, but gave a false `kept`: see [V7](V7-gone-from-what-it-played.md). [The patch](../patches/date-back-a-lost-host.patch) is kept.

The next idea was to date it back to the last slot that it took. But its parents do not know that, as a trial shows. Each fault struck at 2.8 s:

| The host | Last block that it held whole |
|---|---|
| Is cut off | 3 |
| Is mute, and so gets datagrams until its link closes | 5 |

Its parents hear the same in both. So if it is lost, segments 1 to 5 may have been played, and must stay in doubt. A sound dating would gain two of the seven.

Three rules for those two were tried, each once.

| Also `gone` from each block that ends | In doubt in case KA14 | The 28 tests of lost hosts |
|---|---|---|
| After the proof's begins | 7 | Two fail, and in one `gone` hides a miss. |
| At most 2 s before that | 4 | The same two fail. |
| The same, if it begins 3 s after the first unreported deadline, and all other feeders have reported it | 5 | All pass, and so does case V7. |

[The patch](../patches/gone-before-links-close.patch) has the third. It reads only what is stored already, so it would change the verdicts of stored runs unless the format's number were raised.
Nor is it shown to be sound: its 3 s rest on trials, and no record says that the host took no later slot. Hosts that fell mute at 2.1, 2.5 and 2.9 s were first `cut_off` in segments 5, 5 and 6.
A sound rule needs parents that stop sending to a silent child, and record when.

## Why it is open

No evidence of the blocks that the host held can be had. Let a host lose power for good in one history. In the other it is cut off at that instant, plays those blocks, misses them, and is then lost.
No other node can tell them apart. The first needs `gone` and the second a miss, so only `in_doubt` is wrong for neither. That is case V7.

With segments of 1 s those are three blocks, and five if it is only mute. So the best rule would leave at least 9 of 1,200 batches in doubt if 3 hosts of 20 are lost in a minute, which is 0.75%, where there are now 21.
A group that has less than that to spare above its promise stays `incomplete` under any sound rule.

The doubt lasts at most 4 s, the lead with any head start, the deadline and two segments. `FaultSweep.AHostThatVanishesLeavesNoMoreInDoubtThanTheManualSays` checks that for segments of 0.1 to 6 s.

## Test

`tests/cases`, case KA14, which demands those five and is expected to fail.
