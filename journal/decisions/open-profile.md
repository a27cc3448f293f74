# A promise under every delay profile

## The problem

Few users know their venue's delay profile, and no profile is the cautious one. On the stadium flat fading needs most at 2 Hz. At 10 Hz a
plan for it failed 41% of its blocks under TDL-B100 (Y17). So the default had to hold under all four, and phones had to meet one of them.

## The promise

| Option | Verdict |
|---|---|
| Plan each profile, and take the plan of the one that needs most | Not built. It is unsound: flat fading may need most in a fast mode, in which the notches then ruin the plan. |
| One channel that is worse than all four | Not built. It would have flat fading's memory and the notches' mean loss, which no phone meets together. |
| **A promise for each profile** | Chosen. The search already handles a group with several phones that may be the worst, as on a trace with spots. |

At 10 Hz the stadium needs 183 slots of MCS 4, where no single profile needs over 155. Flat fading alone would take MCS 9.

That took a loop in `promises_of`. The certificate, the covers, the events and `protect = "group"` needed no change.

A headroom also holds under all four, because the profile that needs most changes as the SINR falls. Its search follows one profile, tries the
others only at its answer, and starts again under any that fails there.

## Which one the phones meet

| Option | Verdict |
|---|---|
| The one with the highest price at the smallest budget | Not built. The crowd's tables steer by the profile that phones meet, so every way into the planner would have had to settle it first, as with the bearers. |
| Four searches for each group | Not built. It is exact, and four times as slow for one group. |
| **A small sample of the link, when the scenario is loaded** | Chosen. Every command and the library then have it, and a run stores it like a named one. |

The sample has 4,096 blocks under each profile. It asks how many slots the target takes in its best modes, at the share that all but the
rarest blocks hear. It leaves out the group's other losses, which strike all profiles alike. No promise rests on it.

## What naming them would save

Eight certified searches would take several times as long as the plan. So `plan` shows the tables' estimates, as a small sample corrects them.
They are scaled so that the scenario as it is comes to its certified budget. On the stadium they gave 134 slots where a search finds 135.
They keep the packets' span, which a named profile may change.

## A receiver's start

A host's receivers fork from one process, which made the tape, and 0.3 s of levels for a profile's four modes. A restart waited for that.

- A run now stores the quantiles behind the levels, about 1 kB for each group. So it also replays the same if the model of the band changes.
- The tape is made in four passes of single precision, which each fit a core's cache.
- The other profiles' levels, and all tables of mean losses, are made only when the planner asks.

That leaves 20 ms. At first we also left the tape to the first phone that needed it. That was after the fork, so each receiver would have made and
held 2 MB of its own.
