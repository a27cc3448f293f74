# S320: With one phone to a process, an accepted run misses most of its dearest group

Status: fixed
Found by: an independent tester of the cohorts, who is a model.

## How it showed

400 receivers of one phone on two cores, with a margin of 50 ms. The first 40 phones decoded a dense layer of 1,500 packets, and the others only the base.
`run` accepted that. It then missed 222 of that group's 240 outcomes, and the verdict was `broken`.

## Cause

Waves followed the receivers' numbers, and so do the groups. The dear phones all started within 80 ms, and shared the cores until their margins had passed.
Sizing adds the work up over the whole segment.

## Fix

Waves follow each other by the stride that a receiver uses for its own phones. The same run missed nothing.

That stride was the first one from the golden ratio that has no factor in common with the count. For 200 it was 123, whose multiples keep to 13 clumps.
It is now the most even of the first eight, by its continued fraction.

## Test

`Timetable.TheReceiversOfOneGroupDoNotFollowEachOther`.
