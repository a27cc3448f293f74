# H16: Large settings never reach a host on a modest link

Status: fixed
Found by: an independent tester of the hosts, who is a model.

## How it showed

With 1 MB of settings and a link of 10 Mbit/s, a host was never ready. It changed towers every second.

## Cause

Heartbeats wait behind the settings, and only a whole heartbeat or bundle counted as a sign of life. After 400 ms the host
dropped the link, and the transfer began anew.

## Fix

At every beat the host tells its uplink when each link last brought any bytes. Sparing such links only where they are dropped
would have been shorter, but spare relays and towers are given up by the same test of silence in two other places.

## Cost

None measured. Bytes count as TLS hands them over, 16 kB at a time, so a link still needs about 330 kbit/s for each parent
that is sending settings.

## Test

`tests/cases`, case H16, and `UplinkStory.KeepsALinkOnWhichALongMessageIsArriving`.
