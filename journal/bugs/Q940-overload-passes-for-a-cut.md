# Q940: Overloaded hosts are excused as `cut_off`, though nothing was cut

Status: open, with no case
Found by: an independent tester, a model.

## How it showed

Of 560 or 600 hosts on 24 cores, some 230 restarted at once. In 4 runs of 9, between 8 and 92 outcomes were then `cut_off`. Five runs on 8 cores did not show it.

## Cause

It is not traced. By reading, [V301](V301-slow-handshakes-pass-for-a-cut.md)'s probes end with the handshake. A peer that is then silent for 1.5 s on an open link looks cut off, although its kernel acknowledges all that it gets.

## Why it is open

The fix to try is to count `tcpi_last_ack_recv` of every link as a sign of the peer's machine. But an acknowledgement often comes after the last word of a sound link, and `ContactLog::extend` then drops the brief silences that
it now adds up. That changes the edges of every true cut. We had no run that shows the bug, against which to weigh it, and built nothing.
