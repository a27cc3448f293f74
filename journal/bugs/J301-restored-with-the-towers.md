# J301: A gap is `down` if its host, all collectors and both towers are restored from a backup made on air

Status: open
Found by: the fixer of [O61](O61-restored-collectors-prove-a-gap.md), who is a model, from the limit of that fix.

## How it showed

As O61, with both towers restored too. The host was `down` in 8 to 11 segments that it had played and partly missed. The `broken` run became `kept` 1 time of 2, and else `incomplete`.

## Cause

The other host sent its batches again, and they vouch for collectors that have since lost their reports. Only towers notice such a loss, and only once all three collectors have answered them.
So a fetch while one collector is still away errs in the same way.

## Fix

None was built. Hosts could do as the towers do, but the report that they would withhold holds outcomes. With two collectors on empty disks and the third gone for good, it would never be delivered.
A record without outcomes, made for this purpose, would avoid that.

## Cost

None.

## Test

`tests/bugs`, case J301, which is expected to fail.
