# L18: A sweep reads its files again for every point

Status: fixed
Found by: an independent tester of what the product reads, who is a model.

## How it showed

A scenario that was saved during a sweep gave `min_budget` 113, 99, 99 for three seeds.

## Cause

Each point loaded its scenario from the disk three times.

## Fix

The points share one `InputFiles`, which keeps each file's text, each glob's matches and the sizes of a video's files as
first seen. Keeping every point's scenario would have held its traces once for each point.

## Cost

The text of the traces stays in memory for the whole sweep. That was not measured.

## Test

`tests/cases`, case L18, and `Spots.RequestsThatShareTheirInputsSeeNoLaterEdit`.
