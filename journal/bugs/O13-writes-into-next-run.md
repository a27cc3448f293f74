# O13: A `run` whose directory was removed writes into the next run's

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
The first run replaced the second's `log.json` and `report.html`, and called itself collected although it was in no directory.

## Cause
Files were written by path, and nothing asked whose directory that now was.

## Fix
Before it writes a file by name, finishes its copy or notes its run, a command compares the id in `run.json` with its own, and otherwise
exits with status 4. An open descriptor of the directory would not notice `rm DIR/*`, which leaves the directory in place.

## Cost
The settings are read again at each such write. A directory that is replaced between the check and the write is not noticed.

## Test
`tests/cases`, case O13. It now stops the first run while the second goes on air, because a run that sees itself replaced ends at once.
`RunDirectory.WritesNothingOnceAnotherRunHasItsPath`.
