# Q703: A capture on all interfaces counts outgoing packets as heard

Status: fixed
Found by: an independent tester, a model.

## How it showed

One laptop sent a probe out of `eth0`, and heard it on a `wlan0` that lost 30%. Its capture with `tcpdump -i any` was read as having no loss.

## Cause

A frame's direction and interface were skipped, and the first copy of each packet was kept. Z2501 then refused captures with many copies,
but a radio that hears under a tenth, or nothing, leaves too few.

## Fix

Both are read from Linux's cooked headers and from a pcapng's blocks. libpcap does not hand on the latter, so they are taken from the block that it has just read.
Outgoing frames are never heard. A stream that came on several interfaces is refused with their counts, unless all had the same packets, as a bridge and its port do.
A note names the stream and its interface.

## Cost

The older cooked header names no interface, so there only the count of copies guards against a wire. A plain capture of the sender's own Ethernet shows no direction.

## Test

`ATrueChannel`, in both of its tests, and `Recordings.NeverMergeOrMixStreams`.
