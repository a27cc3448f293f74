# S223: The cut of a zone that holds all three collectors is blamed on the feed

Status: fixed
Found by: reading, while the rule for [zones](../decisions/zones.md) was built.

## How it showed

The zone's hosts had sure misses with the cause `feed`, so a sound run was `broken`.

## Cause

They heard every collector, and so claimed no cut.

## Fix

No evidence tells that from a failed feed beside towers that have lost the collectors. So the misses are in doubt, if another host had those slots in good time, and neither it nor a tower heard a collector. Runs of format 4 keep their verdicts.

## Cost

A feed that really fails in just that way makes a run `incomplete`, and not `broken`.

## Test

`Excuses.NorWhenTheZoneHoldsAllThreeCollectors`.
