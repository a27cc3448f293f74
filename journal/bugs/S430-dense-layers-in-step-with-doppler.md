# S430: A dense layer can be in step with the Doppler period too

Status: fixed
Found by: the measurements for [S142](S142-packets-in-step-with-doppler.md).

## How it showed

A layer had 24 packets a second, in the first 10 ms of every 100, at 10 Hz with k = 4. The known issues called that rate clear of S142.
Under true fading 2.7% of its blocks failed where 0.5% was planned, and 4.6% with the headroom spent.

## Cause

Windows of air time repeat at a rate of their own, however many packets they hold. So does the pattern in which a layer takes some of a frame's slots.

## Fix

That of S142, which goes by each packet's true time: see [doppler-echoes.md](../decisions/doppler-echoes.md).

## Cost

That scenario needs 74 slots, where it was given 48.

## Test

`tests/cases`, case S430, and `DopplerEcho.SlowsDensePacketsWhoseWindowsAreInStep`.
