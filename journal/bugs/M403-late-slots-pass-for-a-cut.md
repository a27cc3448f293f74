# M403: Slots that a failed feed brought late can pass for a cut

Status: fixed
Found by: a property test of absence, written for [zones](../decisions/zones.md).

## How it showed

With segments of 2 s, all collectors were dead while a host's feed failed. Both were back before the block's end. The host had every slot, some of them late, and its phones were `cut_off` for that block.
A miss that the lateness caused would have been hidden, so a run could be falsely `kept`.

## Cause

A tower's record told of the collectors only as a block's last slot left. So it vouched for collectors that were dead while the host heard nobody.

## Fix

A record names a collector only if it answered from the block's first slot on. The verdict's rule is the same, so stored runs keep their verdicts.
Which collectors were storing reports still goes by the last slot, so a gap is proven as before.

## Cost

When all collectors return during a true cut, one more block of it can lack proof. Its misses are then in doubt.

## Test

`Excuses.NorABlockWhoseSlotsOnlyCameLate` and `SendLogTest.ARecordNamesTheCollectorsThatKeptAnsweringAllAlongItsBlocksWay`.
