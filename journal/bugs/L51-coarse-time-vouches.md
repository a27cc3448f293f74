# L51: A coarse time vouches for a narrow counter, and outages of a turn vanish

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Outages of 11 s read as 0.76 s, beside times in minutes.

## Cause

Any column that kept time lifted the need for `sent`. The time was also allowed twice the gap that the numbers showed,
which can be more than a turn.

## Fix

A time vouches only if a turn is at least twice its tick, and twice its longest pause. It is allowed half a turn at
most. A skip that is close to whole turns is rounded to them.

The tester's control had the same coarse time, with shorter outages. It now says `short_outages`.

## Cost

Such a file needs `sent` or `short_outages`.

## Test

`tests/cases`, case L51. `Traces.OnlyAFineTimeShowsTheTurnsThatAnOutageHides`.
