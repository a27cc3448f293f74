# S364: Every fetch of a stopped run waits 30 s in vain

Status: fixed
Found by: trying the real programs, by a model that had not written this part.

## How it showed

`stop` names `report --cluster` as the next step. That printed "Hosts that have reported: 0 of 4" for 30 s, although it had every report, and never said why.

## Cause

Hosts owe the segments that never aired. Only the run's own operator knew that it had left the air.

## Fix

If the store has a later run, and no plan of this one's last segment, the fetch says so and waits 5 s, as that operator does. A `--wait` that is given still holds.

## Test

`test_a_stopped_run_stays_off_the_air_and_can_be_fetched`.
