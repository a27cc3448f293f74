# M101: A capture of RTP video is refused, and the key that is offered reads 97% loss

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Each frame's packets came back to back, and 2% were lost. Release 0.5.0 said that the time skips rows. L40 mended bursts of about one
size.

## Cause

The pauses between frames were held against a step of the clock, though the numbers already say what was lost.

## Fix

Beside sequence numbers, a clock only shows whole turns, and silences of over half a second that are far longer than the
sender's pauses. Otherwise it gives the packets their times.

## Cost

A sender that stops for under half a second, and skips no number, passes without `skips`.

## Test

`ReplayByTime.NumbersSayWhatIsLostHoweverUnevenlyVideoIsSent`.
