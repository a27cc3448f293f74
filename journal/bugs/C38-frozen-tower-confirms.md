# C38: A tower that froze with a host confirms that host's late decodes

Status: fixed
Found by: an independent tester of the core, who is a model.

## How it showed

A machine with a tower and a host was frozen with its clock for 3 s, and its network returned 5 s later. Segments that were 2 s late counted as on time.

## Cause

After 2.5 s without the operator, a tower gave its own bound as a reading.

## Fix

It gives its bound only as of a question to which the other tower, two members or the operator then agreed. Without the operator it asks them ten times a
second, so the reading is fresh. To take any agreement of the last 2.5 s would have confirmed that much after each waking.

At first it asked so often only until the last block ended. The last batch's reading then came up to a second late, and case S12 failed.

## Cost

Forty questions a second from each tower while the operator is gone. With the operator, the other tower and two members all gone, batches wait for one of them.

## Test

`tests/cases`, case C38. `ClockEstimate.ATowersOwnReadingIsAsOldAsTheQuestionsThatSecondIt`.
