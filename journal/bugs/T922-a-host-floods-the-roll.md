# T922: One host's keys take both towers off air

Status: fixed
Found by: an independent tester, a model.

## How it showed
Two messages of 1.2 MB named hosts that do not exist. The towers spun on them, and 200 of 400 outcomes were `off_air`.

## Cause
A collector put on the roll whatever numbers a host named.

## Fix
It takes only hosts of its layout, which bounds the roll. A host can still name any other host, since any can become its child.
That can only hold up the proof that a lost host is `gone`, and leaves the run `incomplete`.

The first filter also dropped the number by which a host says that it is searching, which brought S228 back. Its case caught that.
A host may say it of itself alone.

## Cost
None.

## Test
`RollCall.AHostNamesOnlyHostsOfTheLayoutAndItsOwnSearch`.
