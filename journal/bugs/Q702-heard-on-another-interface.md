# Q702: `probe record --interface` counts what came on other interfaces

Status: fixed
Found by: an independent tester, a model.

## How it showed

A laptop recorded one group on a clean `eth0` and on a `wlan0` that lost 30%. The record of `wlan0` had no loss, and 3,400 packets of the 2,000 sent.

## Cause

A listener only joined the group on its interface. Linux also delivers what arrives on any interface where another socket has joined.
`receive` and `send --in` had the same socket, and a unicast listener ignored its interface.

## Fix

`listen_to` binds the socket to its interface. Where none is named, the routes choose one for the join, and the socket is bound to that.
Turning off `IP_MULTICAST_ALL` would not do: its twin for IPv6 looks only at the group.

## Cost

A listener that heard a group only because another program had joined it elsewhere now needs `--interface`.

## Test

`test_a_seat_hears_only_its_own_interface` in `tests/cli/test_probe.py`.
