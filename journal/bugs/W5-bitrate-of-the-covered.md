# W5: With `coverage`, `plan` prints the whole group's bitrate in the row "(best 50%)"

Status: fixed
Found by: an independent tester of a user's real work, who is a model.

## How it showed

The row said that 99.99% get 4,000 kbit/s, and that their mean is 2,894. `simulate` gave 4,000 under the same
name.

## Cause

The shares were those of the judged phones, and the bitrate that of all.

## Fix

A group's `mean_kbps` is that of its judged phones, as in a verdict. The mean over the crowd still takes every
phone. We added no row for the phones outside.

## Cost

None to speak of.

## Test

`tests/cases`, case W5, and `GroupMean.TheBitrateIsRightWithManyGroupsAndIsThatOfTheJudgedPhones`.
