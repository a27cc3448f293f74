# V63: On a cluster whose hosts share cores with the back end, its restarts cost outcomes

Status: fixed
Found by: an independent tester, a model.

## How it showed

Three hosts shared two cores with the back end, with segments of 200 ms, a deadline of 100 ms and `--fit`. A tower, a member and a collector restarted in turn, and 2 to 4% of the outcomes were `missed`.

## Cause

By reading, a starting node outranks the receivers on its core, as in [S321](S321-a-short-cut-piles-waves-up.md). A local run moves its nodes to cores of their own, and `run --cluster` cannot.

## Fix

[The retry and the extra head start](../decisions/stalled-cores.md). A starting node still takes the core, and the phones make up for it.

## What was tried before

| Design | Missed in each run of the case, % |
|---|---|
| da52f6c8 | 6.6; 6.7; 3.1 |
| Kept: the machine gets fewer phones, by the share of its cores that a local run sets aside | 0; 0.8; 1.5 |
| That, and [a restarted node keeps to those cores](../patches/pinned-restarts.patch) | 0; 0.2; 0.5; 0; 0 |

Neither cures it. By reading, the peers that link up with the new process still run anywhere. The patch also leaves a restarted tower a third of its machine for good, so it lost.
To hold every node to its side would override the cores that a cluster's owner gave it.

## Cost

Such a machine carries up to half fewer phones, and only if the scenario restarts a node of the back end there.

## Test

Case V63. `Dealer.LeavesRoomOnlyWhereTheScenarioRestartsTheBackEnd` checks what was kept.
