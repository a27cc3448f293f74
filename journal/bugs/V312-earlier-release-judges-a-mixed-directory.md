# V312: An earlier release judges a directory to which a later fetch has added

Status: fixed
Found by: a model's test of 1033be44.

## How it shows

A host dies in a run of 0.5.0 or 0.6.0. The cluster is upgraded, the host returns, and a fetch into the run's own directory says `kept`.
The earlier `report` on that directory says `incomplete`, with a note that it passed over reports, and rewrites `report.html`. It should exit 2. Three times of three. Promise: D58.

## Cause

The fetch adds reports of format 6, and leaves `run.json` in its old format.

## Fix

A fetch from a cluster that has the run writes `run.json` again in today's format, as a fetch into a new directory always did.
Doing so before the fetch would lock the earlier release out after a fetch that failed, as from nodes that are not upgraded yet.
The tester had also seen 0.6.0 say `kept` where today's program says `broken`.

## Cost

After such a fetch, only 0.7.0 and later open the directory. If the fetch is killed or fills the disk, the next one must mark it.

## Test

`test_a_run_is_fetched_whole_from_upgraded_nodes` checks the format, and `RunDirectory.ARunOfEachEarlierReleaseSurvivesItsUpgrade` the rest of the directory.
With the tester's script, 0.6.0 itself now exits 2.
