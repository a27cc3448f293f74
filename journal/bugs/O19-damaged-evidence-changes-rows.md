# O19: One flipped bit in a tower's record changes exported rows in silence, and turns `kept` into `broken`

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
Twenty rows that had been `cut_off` were exported as present and `feed`, with status 0.

## Cause
A report that failed its checksum was weighed as if it had never been made.

## Fix
The reader knows which listed reports have no whole copy left. In such a segment, a host's outcomes stand only if they need no evidence: it
had every slot, claims no excuse, and lost no batch of its own. All others are unreported. So the verdict is `incomplete`, `export` exits with
status 2, and a fetch mends both. Damage to an incarnation's record, the lists or the log does the same for every segment.

## Cost
More outcomes may be withheld than the lost report could have changed.

## Test
`tests/cases`, case O19. `LostReports.*`.
