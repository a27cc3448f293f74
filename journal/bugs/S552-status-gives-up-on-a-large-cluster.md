# S552: `status` calls sound nodes of a large cluster out of reach

Status: fixed
Found by: the trial on 1,000 machines in [trials-0.6.md](../measurements/trials-0.6.md).

## How it showed

For 90 s, `status` never found all of 999 sound nodes. Its last answer was 709, with no collector. `run` then started with all of them.

## Cause

All links together had the 3 s that one link has. Through tunnels, a thousand handshakes take longer.

## Fix

The wait goes on while nodes still answer for the first time, and ends after 2 s without one. A small cluster with a dead node still takes 3 s.

## Cost

The answer can now take longer than 5 s, as the manual says. No true answer can come sooner. `run` needs the operator's own link to each node, and until
that opens, a sound node looks just like one that the operator cannot reach. Asking the collectors would say ready where `run` fails.

## Test

`Health.WaitsForAsLongAsFirstAnswersCome`. On those machines, with 900 nodes alive, the old command found 504 in 4 s.
The new one found all 900 in 9 s. Each ran once.
