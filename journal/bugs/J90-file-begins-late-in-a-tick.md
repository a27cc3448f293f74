# J90: A file that begins late in a second seems to skip rows

Status: fixed
Found by: a developer who was mending B7, who is a model.

## How it showed

By reading: beside times in whole seconds, a first second with under a quarter of its rows counted as a leap.

## Cause

The first tick was taken to be whole.

## Fix

The first tick may lack any of its rows.

## Cost

Rows that are missing within it do not show.

## Test

`Traces.ATimeInSecondsShowsThinnedRowsWhereverTheFileBegins`.
