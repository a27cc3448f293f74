# J30: A few late slots from a relay break a true cut in two

Status: fixed
Found by: a fixer, who is a model, in work that was never released.

## How it showed

Four hosts were cut off within 0.2 s of each other, and 28,339 outcomes were `feed`.

## Cause

The last to be cut had a few more bundles for the others. Those counted as hearing the back end, and neither
half of the silence was long enough.

## Fix

News counts only if it is fresh, or adds up to over 0.4 s of air.

## Cost

None.

## Test

The schedule `stragglers_in_a_rack_that_is_cut_off`.
