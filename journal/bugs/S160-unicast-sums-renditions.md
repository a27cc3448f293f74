# S160: Unicast pays for every rendition up to its target

Status: fixed
Found by: trying carriers with SINR and renditions, before any release had them.

## How it showed

With `video.renditions`, the `unicast` row of `--compare` needed too many slots.

## Cause

It added up the sizes below the target, and took off `layering_overhead`, as for layers.

## Fix

It sends only the rendition that is wanted, at its own size.

## Test

`Unicast.SendsOnlyTheRenditionThatIsWanted`.
