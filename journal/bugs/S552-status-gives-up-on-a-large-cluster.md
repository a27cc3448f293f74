# S552: `status` calls sound nodes of a large cluster out of reach

Status: fixed
Found by: the trial on 1,000 machines in [trials-0.6.md](../trials-0.6.md).

## How it showed

For 90 s, `status` never found all of 999 sound nodes. Its last answer was 709, with no collector. `run` then started with all of them.

## Cause

All links together had the 3 s that one link has. Through tunnels, a thousand handshakes take longer.

## Fix

The wait goes on while nodes still answer for the first time, and ends after 2 s without one. A small cluster with a dead node still takes 3 s.

## Cost

The answer can now take longer than 5 s.

## Test

None is automatic, since it would hang on the timing of its nodes. On those machines, with 900 nodes alive, the old command found 504 in 4 s.
The new one found all 900 in 9 s. Each ran once.

## Still open, with no case

- As of c1d3c1c7, by reading, and not reproduced: `status` can take over 5 s, and the manual was changed to allow it.
- Fix (not tried): Ask the collectors, who already hear every node.
