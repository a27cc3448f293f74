# M400: A zone that is cut off with its own collector makes a sound run `broken`

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

One zone of three lost its link for 8 s, with a member, a collector and three hosts. Their phones counted as present, with the cause `feed`. So did those of a zone with a tower, once its plans ran out.

## Cause

Any collector's answer showed that a host was in reach, even if that collector was cut off along with it.

## Fix

A batch names the collectors that were silent. The verdict believes the others only if they were on the side that had the block. [Zones](../decisions/zones.md) has the rule and its rivals.

## Cost

A host keeps seven accounts of silence in place of one. A batch from a zone that is cut off has three more bytes.

## Test

The schedules `zone_cut_off` and `zone_with_two_collectors_cut_off`. `tests/cases`, case M400, has a tower in the zone. `Excuses.AllThatAZonesCutCostsIsAbsenceWhateverTheZoneHolds` and the three tests after it.
