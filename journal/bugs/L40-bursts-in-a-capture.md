# L40: A capture whose packets arrive in bursts is refused, and the offered key turns 10% loss into 97%

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

tshark's time and sequence number were refused in 105 of 108 mixes of bursts. Release 0.4.0 read them all. Real
multicast nearly always comes in bursts, so this was the commonest file that the checks broke.

## Cause

The step was the median one, which is the spacing inside a burst. Each pause was then a lasting leap.

## Fix

Where the usual step is not the interval and much of the time passes in pauses, the step is the mean over bursts and
pauses. Only a gap that is longer than those pauses can be a skip. [The page on clocks](../decisions/clocks-in-tables.md) has the
method and its trials.

## Cost

Rows that are missing within one burst of flags do not show.

## Test

`tests/cases`, case L40.
