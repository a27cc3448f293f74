# C39: A host that stands still from before air time until the next run never accounts for its run

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

A ready host was paused while `run` waited for a spare, and woke in the next run. Its outcomes of the first were unreported for ever.

## Cause

Only a successor closed a run. A process that had never learnt the time just dropped it.

## Fix

If it was paused or cut off for 2 s since it enrolled, and has left no mark, it closes its own enrolment as a successor would. The gap is then `down`, with
the usual proof. A host that was there all along closes nothing, since most such runs never went on air.

## Cost

The phones are `down` and not `paused`. A host that hears a collector before the feed after a cut leaves a mark, and stays unreported.

## Test

`tests/cases`, case C39. `Lineage.TheNextRunClosesAnEnrolmentThatWasRetired`.
