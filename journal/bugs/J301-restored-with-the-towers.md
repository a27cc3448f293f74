# J301: A gap is `down` if its host, all collectors and both towers are restored from a backup made on air

Status: fixed
Found by: the fixer of [O61](O61-restored-collectors-prove-a-gap.md), who is a model, from the limit of that fix.

## How it showed

As O61, with both towers restored too. The host was `down` in 8 to 11 segments that it had played and partly missed. The `broken` run became `kept` 1 time of 2, and else `incomplete`.

## Cause

The other host sent its batches again, and they vouch for collectors that have since lost their reports. Only towers notice such a loss, and only once all three collectors have answered them.
So a fetch while one collector is still away errs in the same way.

## Fix

A host too keeps the name of its last acknowledged report. If a collector lacks it and none in reach has it, the host reports a mark, and withholds nothing. Up to that segment only towers
then vouch for the collectors.

A host cannot tell a loss from a collector that lags, so a mark that doubted every gap would often be wrong, and for good. This one costs nothing while a tower's record vouches.
A record without outcomes, made to be withheld, would tell the two apart, but it doubles the reports. It was not built.

The fetch with a collector away is [M401](M401-fetch-while-a-collector-is-away.md). If every node is restored to one moment, no evidence is left that the run went on, and none that vouches for a gap.

## Cost

One more write of a host's `progress` for each segment, with no sync.

## Test

`tests/cases`, case J301. `GapsTest.HostsWhoseReportsWereLostProveNoGapAndTowersStillDo`.

## What is left

[KA37](KA37-all-nodes-restored.md).
