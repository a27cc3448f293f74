# Q716: An IPv6 zone joins on the wrong interface

Status: fixed
Found by: an independent tester, a model.

## How it showed

On a machine with two interfaces, `probe record udp://[ff02::99%wlan0]:5004` heard nothing.

## Cause

The socket was bound to the zone, but joined the group wherever the routes chose.

## Fix

The zone is the listener's interface, unless another is named. It costs nothing.

## Test

The form `zone` of `test_a_seat_hears_only_its_own_interface` in `tests/cli/test_probe.py`.
