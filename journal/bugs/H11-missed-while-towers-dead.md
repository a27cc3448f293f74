# H11: With both towers dead, the cause is `missed` and not `off_air`

Status: fixed
Found by: an independent tester of the hosts and the feed, who is a model.

## How it showed

With 180 hosts and no towers, over 60,000 outcomes were `missed`.

## Cause

Hosts were busy redialling, and so called their shortfall `missed`. The verdict turned only `feed` into
`off_air`.

## Fix

It turns `missed` too, where no host got some slot and no tower vouches for it. Doing so only for wholly lost
blocks left 11,967, at the outage's two ends. J31 lessens the redialling.

## Cost

A phone that was truly too slow in such a segment is `off_air` as well. It is a miss either way.

## Test

`tests/cases`, case H11. `MissingSlots.AreOffAirOnAStarvedHostIfSomeWereNotSent`.
