# R12: Two collector tests fail by races

Status: fixed
Found by: CI, which refused a9fce7b for it. An independent tester of the reports, who is a model, traced it and found the second race.

## How it showed

`Collectors.OneThatCouldNotEvenWriteThatNamesNoPredecessor` failed within 35 ms, in 172 of 900 runs on a file system in memory.
`AHostThatDiesOnAFullDiskStillSaysHowFarItGot` failed 14 of 1,416 times under load. Neither race harmed the product.

## Cause

`Loop::run_until` left its loop once the condition held, and then asked it again for its result. A file that is made and
removed by each failed write was back by then. The second test looked at the progress record through the class that owns
it, which writes zeros when it finds none.

## Fix

`run_until` returns the answer that ended its loop. That mends every `eventually` of the C++ tests, and the ledgers' quorum
wait too. `read_progress` is public, and changes nothing.

We read the other waits for the same mistake: `soon`, Python's `eventually` and `await_that`, and `Rehearsal::await`. Each returns
from inside its loop. The lab's `_await_air` asks twice, but about the time, which cannot turn back.

## Cost

None.

## Test

`Loop.AWaitSucceedsOnWhatHeldOnlyForAMoment`, which needs no luck, and the two tests themselves.
