# KA11: Some true absences count as sure misses

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

The manual admitted three kinds. Each was tried on made-up histories, and the last on processes too.

| Kind | Found |
|---|---|
| Some hosts are cut off together, and no other had the slots | A bug. While the only host outside was dead or cut off by itself, their misses were `feed`. |
| A cut of under 1.5 s follows a pause of the towers | No bug. What it cost was never a sure miss, in 500 histories. |
| All hosts are cut off together | Their misses are `feed`, and that is true: see below. |

## Cause

Only a pause counted as a reason why no other host had the slots.

## Fix

If no host outside listened, and some host was away for any reason, the misses are `in_doubt`. Runs of earlier formats keep their verdicts.

The last kind is left as it was. A cut around all hosts and a cut around the towers, the store and the collectors drop the same packets between nodes. They are one event, and no
evidence about it is lacking: every host ran, heard its peers, and got nothing. The broadcast reached no phone, so no tower was on air.
The schedules `back_end_loses_its_uplink` and `towers_rack_cut_off` demand `broken` for it. Case KA11 had demanded the opposite, and now has the first kind.

## Cost

If the towers lose their uplink while a host is dead, the run is `incomplete` where it was `broken`.

## Test

`tests/cases`, case KA11. `Excuses.AZonesCutIsNoSureMissWhileTheOnlyHostOutsideItIsAway`, `NorIsABriefCutJustAfterABriefPauseOfTheTowers` and `NorAnyHostIfAllAreInIt`.
