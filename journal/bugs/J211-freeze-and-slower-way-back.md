# J211: A freeze goes unseen if the way back to the host lastingly slows by its length

Status: open
Found by: a fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

A host froze with its clock for 0.19 s, and from then on all that went to it took 0.2 s longer. With 0.15 s to decode, all later segments counted as on time, and the run was `kept`.

## Cause

Questions seem to take longer, and answers come when the host's clock expects them. The host puts that down to its uplink. The delay may exceed the freeze by 50 ms and the quickest round trip.

## Fix

None is possible for a host whose every clock stops with it. Let its link take u up and v down, and take two histories that are the same until an instant t:

| | At t | From then on | Needs |
|---|---|---|---|
| A | The host freezes for d | Up takes u, and down v + d, also for what is on its way at t | Decodes with less than d to spare are late |
| B | Nothing stops | Up takes u + d, and down v | They are on time, and `kept`, since one slow link leaves nothing in doubt |

1. What the host does at c by its own clock happens at c + d in A, and at c in B.
2. So what it sends then arrives at c + d + u in both.
3. What another node sends at s arrives at s + v by the host's clock in both.

By induction over the messages, every node sees the same bytes at the same readings of its own clock, whatever the protocol. Every design thus gives both one verdict.
`kept` is wrong for A. Anything else is wrong for B: that rule was the first one built, and it was the bug C35. The case's further 10 ms are a delay of the way down in both.

We keep B's verdict, since A takes two faults of equal length at one instant. Its phones decoded in the time that they were given, so the error hides no miss: they count as
reached where they should be absent. A clock that does not freeze with the machine would settle it.

Doubt is no way out. B is any run in which a host's uplink slows by more than its decodes have to spare, and the manual promises that such a delay changes no outcome.
Nor is the wall clock: it stops with the rest in A, and nothing says that anybody will set it.

Where a hypervisor or NTP does set it, that is evidence, and the host uses it. From a step forwards on, so much of the round trip's growth is no
longer put down to the uplink. A step that exceeds the growth hides no freeze, and is forgotten.

## Cost

A wall clock that is set forwards while the uplink is slow by at least as much can leave decodes `in_doubt`.

## Test

`tests/cases`, case J211, which is expected to fail. The step is in `ClockEstimate.SlowQuestionsLoosenNoReadingForLongAndSlowAnswersHideNoFreeze`.
