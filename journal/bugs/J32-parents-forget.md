# J32: A host that ran is `down`, if its disk hung and its parents restart

Status: fixed
Found by: the designer of the rules of absence, who is a model.

## How it showed

A host's disk hung and it could not reach the collectors. It lost power, and both towers and the other host
restarted. It was `down` in six segments that it had played.

## Cause

Only the parents' memory knew that it had run. The collectors were alive, so the gap seemed proven.

## Fix

A host tells its parents which batches neither its disk nor a collector has taken after 1 s. They report a
mark of their own, and those segments stay unreported. Each mark reaches as far ahead as the trouble has
lasted, so a long one takes few.

A disk that is rewound gives no such warning. J33's fix covers both, and replaced the marks that reach ahead.

## Cost

See J33.

## Test

`tests/cases`, case J32. `Feed.AParentMarksWhenItsChildsBatchesStopReachingCollectorsAndHowFarItGot`,
`GapsTest.WhatAParentMarkedAsUnsavedIsNoGap`.
