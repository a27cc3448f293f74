# C41: Hosts stay with a tower that airs nothing, while the other is on air

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

The first tier was down, and tower-1 was away when the hosts below turned to the towers. Tower-2 later ran out of plans. Those hosts had
`feed` for five segments, long after tower-1 was back.

## Cause

A spare tower that was silent for 1 s was dropped. The other still answered, so the host never searched again.

## Fix

A host that relies on a spare tower stays linked to both, as the first tier does. To search whenever slots are overdue would send every host
to the towers whenever both are off air.

## Cost

A link to the second tower from each host that the first one feeds, which are at most 16.

## Test

`tests/cases`, case C41.
