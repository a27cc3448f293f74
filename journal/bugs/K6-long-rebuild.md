# K6: Nothing limits the plans of the current run, so a rebuild can pass its 15 s

Status: fixed
Found by: an independent tester of the journal and manual, who is a model.

## How it showed

By reading: 5,400 plans take 1.9 s, so about 43,000 would take 15 s. That is twelve hours of segments of 1 s. It then
showed with ledgers of planted plans of 600 bytes, once each, on four cores of a busy machine:

| Plans | A rebuild | A rejoin |
|---|---|---|
| 5,400 | 3.6 s | 0.9 s |
| 43,000 | 24.4 s | 9.0 s |

## Cause

A generation opens only when it has every plan, since a missing key could take a second one.

## Fix

A generation now opens with the newest 1,000 plans of each run. A mark stands for the older ones, which the ledgers fill in
afterwards, by the same turns and the same rule for disputes. Each request demands that no mark covers the plans that it
needs. So towers commit at once, and a tower that proposes an old segment, a fetch or a new run waits. With the 86,400 plans
of a day the store is back after 2 to 3 s, where it took over 90 s on the same busy cores.

Members now confirm before their ledgers equal etcd. That is safe only because each such record gets a
[note of its generation](J121-join-cut-short.md), and because nothing copies a marked plan, whose value may still be overruled.

I first hoped that larger transactions would do. But etcd itself spent 16 s of CPU on the writes alone, 190 µs a plan, and
a run may have a million. Packing many plans under one key would have changed every reader, and only moved the limit.

The measurement showed a second fault. A ledger with nothing to add changed nothing in etcd during its turn. The others saw
no headway for 10 s, and started the whole rebuild again. Each page now writes a key.

## Cost

The whole rebuild is no quicker: 75 s for that day. It needs all three members, though commits need only two. At first a member that
restarted began it again, which was [B100](B100-crash-during-a-long-rebuild.md). A start still reads the whole ledger, at about 0.3 s of CPU for a day's plans.

## Test

`tests/cases`, cases K6 and J123, which plant the plans of a day. `StoreTest.OnlyWhatNeedsOlderPlansWaitsForThem` and
`StoreTest.ALongRunLosesNoOlderPlanToACrashDuringItsRebuild`. I also ran 40 more seeds of `storm_test.cpp` with 3 in place of
the 1,000, so that their rebuilds had marks. All passed.
