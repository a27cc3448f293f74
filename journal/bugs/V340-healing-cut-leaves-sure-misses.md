# V340: A cut that heals link by link can still leave sure misses

Status: fixed
Found by: a model's [trial of 144 hosts](../measurements/many-hosts-0.7.md), at dee2ac8b. It is left over from [KA8](KA8-cut-heals-link-by-link.md).

## How it showed

Seven hosts went from `cut_off` to `feed` for two segments, where they should be `in_doubt`. That cost 702 outcomes, and could make a short run needlessly `broken`.

## Cause

The zone's collector rejoined first. Its hosts then heard a collector on the towers' side, which refutes their claim. Their own silence had not ended, so they named no cut that might be healing.

## Fix

If the silence of some collectors struck a working feed, a batch names the first segment that was sent in it. If the host's claim to a zone stood in that segment, and is refuted only later,
its misses are `in_doubt`, provided that another host had the slots. The rule makes no phone absent. Earlier batches name no such segment, so their runs keep their verdicts.

A host that loses its feed, and hears a collector on the towers' side all along, still has `feed`.

## Cost

If that collector happens to stall just as the host loses its feed and the other collectors, the run is `incomplete` where it was `broken`.

The misses stay `feed` if the zone's collector was cut off only later than its hosts, or if the host restarts during the cut.

## Test

Case V340. The trial of 144 hosts was not repeated.
