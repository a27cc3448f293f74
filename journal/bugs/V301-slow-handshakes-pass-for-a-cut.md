# V301: A host that restarts while the back end is short of CPU is `cut_off`, with no cut

Status: open, with no case
Found by: an independent tester, a model.

## How it showed

Ten hosts had two cores, and the back end shared a third with 30 busy loops. Eight hosts were killed at 4.3 s, for 4 s. Three or four were then `cut_off` in segment 10, though no packet was dropped.

It showed in 4 runs of 5 with a spread of 700 or 950 ms. Two were `kept` only through that excuse. It showed in none of 3 with no spread, 3 on loopback, or 5 without the load.

## Cause

By reading, `ContactLog::extend` ignores connections until a process has first heard a peer. So first handshakes of 1.5 s count as a cut, and the towers' old links to the collectors prove it.

## Fix

None was tried.

## Cost

None.

## Test

None.
