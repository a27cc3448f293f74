# Q713: A sender's pause turns a clean capture into heavy loss

Status: fixed
Found by: an independent tester, a model.

Also found as Q811.

## How it showed

A voice stream paused for 3 s, and 14,087 of its 18,000 packets "came over 500 ms late". Five pauses of 1 s turned a loss of 2% into 48%.

## Cause

The interval was the mean over the whole capture, which smeared the pause over it. A leap was looked for only at the first and last packets.

## Fix

Timestamps that step evenly are the sender's schedule, and its pauses are taken out of the times. The pace is the median over long stretches.
A leap that no timestamp explains is refused wherever it lies: there, the packets before and those after disagree on when one was due.

## Cost

A clock that is set by under 500 ms looks like a delay, which is the safe side.

## Test

`ATrueChannel` has pauses of up to 1,000 packets.
