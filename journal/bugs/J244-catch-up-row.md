# J244: A row of counts that catches up is dropped as a sum

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

Five rows of 100, four silent ones and a row of 500 lost nothing. The 500 was left out, and the silence became an
outage.

## Cause

Any row that equals the sum of three or more before or after it was a sum.

## Fix

A row in mid-file is no sum if the silence before it, or a leap of the time, is as large as its surplus. A lap that ends
in a long outage looks the same, and reading its sum as counts would hide the outage. So such a row stays a sum if the
table has other sums, as laps do.

## Cost

Up to one more search for sums, not measured. In the last two rows it is still a sum, with a note.

## Test

`tests/cases`, case J244. `Traces.ARowThatCatchesUpIsNoSumOfTheOthers`.
