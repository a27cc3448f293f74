# M601: Sizing does not charge hosts for short segments

Status: fixed
Found by: the fixer of M600, who is a model, while tracing why cases H18 and C11 fail on two cores.

## How it showed

With segments of 20 ms, 16 hosts were accepted on two cores, with a third of a core for phones. They left no idle time with 20 phones, though those missed nothing.

## Cause

[J264](J264-short-segments-are-not-sized.md) charged the back end for each segment, and left out the hosts' row of its own table.

## Fix

Each host is charged 0.28 cores / (1 + `segment_ms` / 25), which fits that row. At 17 ms, sizing counts 1.88 cores for the nodes of two hosts, and they took 1.73.

J264 had already cured H18, whose run two cores refuse. C11 is not the product's fault: it starts three clusters of 16 hosts side by side, each sized as if alone,
and needs its six cores. Its run with both faults spoilt nothing alone on two.

## Cost

Two cores refuse segments of about 14 ms or less, for 6 before. Forced, they carried 8 ms with a twentieth of their time idle. A host's cost shrinks on a full machine, so many hosts are overcharged.

## Test

`Sizing.ChargesEveryHostForShortSegments`.
