# V21: After the collectors are restored, a fetch turns a `kept` directory into `incomplete`

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

- Harm: the only good copy of a finished run is spoilt, and no command mends it. Promises: D12, D146.
- Steps: kill a host for 2 s in a run. Restore all collectors from an earlier backup, and fetch into the run's own directory.
- Figures: its 10 `down` rows become `in_doubt`. It does not show once a later run has aired.

## Cause

The towers report a mark when all collectors have lost their reports, and each gap up to it is then in doubt. But this directory had copied all that was lost.

## Fix

A fetch first reads the directory. If it is sound and whole, and reaches the run's end, it takes no such mark. It still takes everything else, such as late readings of the clock.

A note in the directory that it was whole was not built: it would outlast damage that makes it untrue.

## Cost

One more look at the incarnations in each fetch. A directory that is damaged, or that a host still owes reports, takes the marks, since it may lack what was lost.

## Test

`tests/cases`, case V21.
