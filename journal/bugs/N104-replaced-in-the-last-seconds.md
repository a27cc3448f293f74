# N104: A host that gets an empty disk in a run's last seconds leaves it `incomplete` for good

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

## How it showed

A host was killed 3 s before the end, and started on an empty disk in the last segment. Stand-ins had played all its phones in time. `run` used all of `--wait`, and said `incomplete` with nothing unreported.
The same fault 8 s earlier left it `kept`.

## Cause

A silent host that reads the feed in the last segment is awaited, since only its reports may be held up. Here that link was the successor's, and the disk with the reports was gone.

## Fix

A start on an empty disk ends the wait at a run's end, as it does in mid-run. If a parent knows of a batch that no collector took, the run stays `incomplete`, since a late try at home would count.
Runs before report format 8 keep their rule.

## Test

`StandInsTest.NobodyWaitsForAHomeThatGotAnEmptyDiskInTheLastSegment`.
