# T314: A host's keys can end the operator's run

Status: fixed
Found by: an independent tester, a model.

## How it showed
A host's status gave a high serial. `run` said that another run had taken the air, and ended `incomplete`.

## Cause
The operator believed every field of a status from every role.

## Fix
`StatusMonitor` drops a tower's fields unless a tower sent them, and likewise a host's, before any reader sees them.

## Cost
None.

## Test
`StatusRoles.OnlyATowerSaysWhatIsOnAir`.
