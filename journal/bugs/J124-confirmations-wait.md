# J124: On a distant store, confirmations wait behind a member's own checks

Status: fixed
Found by: the model that fixed C15, when case P10 failed on a busy machine.

## How it showed

With 90 ms between all nodes and four runs on four cores, half of the runs lost one or two of 40 segments. A log of the
towers' requests showed that about a third of the confirmations timed out, after 1.3 s or more.

## Cause

Every 2 s a member compares its ledger with its etcd, on the thread that also confirms records. Each read of that pass went
through the leader, at up to 360 ms, and so did the read for each confirmation.

## Fix

Only the first read of a pass goes through the leader. The others take what the member's own etcd has applied, which is then
at least as new. A confirmation reads there too, and asks the leader only for what it lacks. That is safe, since a record is
written once. In four more such runs none lost a segment, 7 of 342 confirmations timed out, and the rest took 0.23 s on average.

## Cost

A confirmation makes two reads if the member lags.

## Test

`tests/cases`, case P10, which showed it only on a busy machine.
