# Q704: A long outage vanishes from a capture of RTP

Status: fixed
Found by: an independent tester, a model.

## How it showed

A seat heard 60 s of a stream with a packet each millisecond, nothing for 40 s, and then 20 s more. It was read as 60 s with no loss.

## Cause

Each number of 16 bits was taken to be the nearest to the last. After half a turn that lies behind, and those packets were then dropped as copies.

## Fix

A gap has as many whole turns of the numbers as had time to be sent in it. More than a few numbers that come again over half a second later are refused,
since a sender that starts again with lower numbers hid its losses in the same way.

## Cost

A sender's pause that outlasts a whole turn of its numbers is read as an outage of that turn.

## Test

`ATrueChannel` has outages of up to 150,000 packets. `Recordings.RefuseRtpWhoseSenderStartsAgain` has the restarts.
