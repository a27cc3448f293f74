# B121: A host that is cut off until the next run leaves the first run `incomplete` for ever

Status: fixed
Found by: an independent tester of J34's fix, who is a model.

## How it showed

A host came back from a cut only once the next run had begun. It delivered every report, but the segments that it had played
from the lead stayed `in_doubt`. 0.4.0 gave `kept`.

## Cause

Nodes answered only about the time of their present run, and the host forgot its unconfirmed batches with the old one.

## Fix

A tower's answer says how far the times of its last eight runs are ahead of the present one's at most, and relays pass that on.
So any reading is also one of those runs. A host that left a run with unconfirmed batches reports it in a mark of that run, and so
does the successor of one that left it unfinished.

We built a rival too, in which towers gave a second reading, of the last run alone. It passed the case, but did not cover a restart of the
host or a further run in between.

The doubt stays if both towers restart in between. Keeping the bounds on their disks would narrow it.

## Cost

About 20 bytes for each earlier run in each answer about the time.

## Test

`tests/cases`, case B121. `FeedLinkTest.ATowersAnswerLetsAHostReadTheTimeOfAnEarlierRun`.
