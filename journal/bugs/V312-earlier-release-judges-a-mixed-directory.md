# V312: An earlier release judges a directory to which a later fetch has added

Status: open, with no case
Found by: a model's test of 1033be44.

## How it shows

A host dies in a run of 0.5.0 or 0.6.0. The cluster is upgraded, the host returns, and a fetch into the run's own directory says `kept`.
The earlier `report` on that directory says `incomplete`, with a note that it passed over reports, and rewrites `report.html`. It should exit 2. Three times of three. Promise: D58.

## Cause

The fetch adds reports of format 6, and leaves `run.json` in its old format.

## Why it is open

No fix was tried, for lack of time. The tester's script needs the earlier program, which the tests do not have.
