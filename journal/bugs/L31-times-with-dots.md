# L31: An outage vanishes where the time has dots or dashes, or the newest row is first

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

With times such as `14.10.07` or `[1772633407.000]`, an outage of 30 s was dropped: 1% loss for 11%. `skips` was
accepted and did nothing.

## Cause

A column was read in one way only. `14.10.07` became the number 14.10, which steps evenly through the outage.

## Fix

Each way of reading the column is tried, and one that passes over digits cannot prevail. A time that mostly falls is
read backwards. [The page on clocks](../decisions/clocks-in-tables.md) has the method and its trials.

## Cost

A column that shows a misstep is read up to six times.

## Test

`tests/cases`, case L31, and `Traces.HoweverATimeIsWrittenItShowsAnOutageAndNothingElse`.
