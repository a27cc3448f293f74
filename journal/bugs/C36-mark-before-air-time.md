# C36: A second without a tower before air time makes a host's first gap unreported

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

The towers paused for 3 s while `run` waited. A host that was later killed before its first batch had its whole gap unreported.

## Cause

Its mark named its enrolment, and it then began under the same id. So the mark seemed to be of a process that never learnt the run.

## Fix

A process that has left such a mark begins under a new id. To ignore marks whose process has a record would not do, since a successor reports the
enrolment's record too.

## Cost

None.

## Test

`tests/cases`, case C36. `Lineage.AMarkFromBeforeAirTimeDoesNotNameTheIncarnationThatThenBegins`.
