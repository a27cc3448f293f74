# T922: One host's keys take both towers off air

Status: fixed
Found by: an independent tester, a model.

## How it showed
Two messages of 1.2 MB named hosts that do not exist. The towers spun on them, and 200 of 400 outcomes were `off_air`.

## Cause
A collector put on the roll whatever numbers a host named.

## Fix
It takes only hosts of its layout, which bounds the roll. A host can still name any other host, since any can become its child.

## Cost
None.

## Test
`RollCall.AHostNamesOnlyHostsOfTheLayout`.
