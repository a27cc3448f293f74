# V61: Towers are not timed on the video's peaks

Status: fixed
Found by: an independent tester, a model.

## How it showed

Five large rows in a table of 24 sizes took 16 of 96 outcomes off air, in a run that was accepted.

## Cause

Encoding was timed on four fixed segments.

## Fix

It is also timed on the stretch with the most video, of the length that the feed's lead can absorb. The dearer of the two counts. Planning is still timed on the four.

## Cost

Up to four more segments are encoded before a run. A run is refused if its peak alone takes a tower too long.

## Test

Case V61, and `Sizing.ChargesATowerForTheFullestStretchOfTheVideo`.
