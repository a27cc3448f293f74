# V222: A tower that missed `stop`, and starts alone, airs the plans on its disk

Status: open
Found by: a model's reading of the code, and then its case.

## How it showed

A tower was down during `stop`. All other nodes then ended, and it started without them on the same boot. It sent the stopped run. This is what [V23](V23-stopped-run-airs-again.md) left.
It lasts until the tower hears any node that knows of the stop, and at most until `plan_ahead` segments after it went down.

## Why no fix is possible

Its disk, its clock and all that it hears are the same as in a run that nobody stopped and whose store is away. There it is promised to air those plans.
`stop` could only fail whenever a tower is down, which would refuse the stops that do last.

## Test

`tests/cases`, case V222, which is expected to fail.
