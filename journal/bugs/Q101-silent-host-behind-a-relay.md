# Q101: A silent host behind a relay passes for lost

Status: fixed
Found by: an independent tester, a model.

## How it showed

The ninth of nine hosts was cut off from the collectors alone, and its receiver kept crashing. Stand-ins played its phones, and the run was `kept`. With its reports, it was `broken`.

## Cause

The verdict waits for a silent host that is on the towers' last roll, 5.5 s after the last deadline. That roll had the collectors' links and the towers' children. A relay names its own children in its batches, and has none by then.

## Fix

From the last deadline on, a relay names its children to the collectors until the last roll is over, as a host with no phones always did.

## Cost

Three more links from each relay, for about 8 s after a run.

## Test

`tests/cases`, case Q101.
