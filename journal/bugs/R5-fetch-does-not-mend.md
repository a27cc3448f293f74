# R5: A fetch does not mend a damaged directory, yet calls the run collected

Status: fixed
Found by: an independent tester of reports, who is a model.

## How it showed
After one flipped bit in `outcomes.db`, a fetch said `incomplete` and noted the run as collected. Four runs later the three good
copies were erased. A damaged plan or incarnation record was never replaced either.

## Cause
The fetch believed the directory's lists, kept the first plan of each segment whatever its state, and noted the run before anything was read.

## Fix
A fetch verifies both databases first, salvages a damaged one, and so copies again what it lost. Before the run is noted, the
directory is synced and every report and plan is read back.

The first version mended at once. That also removed the evidence: with a cluster that no longer had the run, a damaged directory
became a sound one that lacked reports, with no note. So outcomes are mended only once a collector offers the run, and plans only
once the store has returned some. The damaged file is kept.

## Cost
A fetch reads the directory three times more, and `run --cluster` once: 0.5 s for each million reports each time.

## Test
`tests/cases`, case R5. `test_a_fetch_mends_a_directory_only_from_a_cluster_that_has_the_run`, and
`RunDirectory.DamagedPlansAreBadInputUntilTheyAreSalvaged`.
