# B103: With 18% of the store's packets lost, a short `plan_ahead` takes segments off air

Status: fixed
Found by: an independent tester of the store's fixes, who is a model, as a lead that we then confirmed.

## How it showed

All links between nodes lost 18% of their packets, and nothing else failed. Plans were committed 3 s ahead. 0.4.0 had 296 to 360
of 640 outcomes off air, and 33c5c69 had 2 to 68. The verdicts were true.

## Cause

A commit crosses a tower's connection to etcd, etcd's own to a follower, and those to the ledgers. Each carries a packet or two at a time,
so only a timer repairs a loss. It takes 200 ms, and doubles whenever the packet or its acknowledgement is lost again. Three things
made that worse:

- A stall of 500 ms on etcd's streams ends its leader's term, and the followers [called needless elections](../decisions/slow-leader.md) on top.
- A tower that gives up on a request closes the connection, and a new handshake seldom fits in the next 400 ms.
- Stalls were longer under BBR. `ss` showed a round trip of 216 ms and a timer of 1.9 s on a path of 0.1 ms. I take that for its pacing, since
  it treats steady loss as a rate limit, but did not trace it.

## Fix

The store's connections retransmit after 10 ms, do not double that at first, and use Reno. etcd has no flag for any of it, so the
member sets the options on its child's sockets, through `pidfd_getfd`. Raft's messages and the answers to clients leave on
accepted sockets, which inherit them from the listener. A follower also calls no election if a request to the other follower is held up.

I logged each step of each commit, in up to five runs at once on three cores of a busy machine. The figure is the longest time in a run
in which neither tower had a commit confirmed. The floor is one segment, 0.25 s.

| Cure | Longest gaps, s | Elections that followers called | Runs with outcomes off air |
|---|---|---|---|
| None | 2.4, 2.8, 3.5 | 10 to 13 | 2 of 3 |
| Overdue requests go on beside the next, and the mean of 16 probes | 1.9, 2.8, 3.1 | 2 to 5 | 6 of 8 |
| That, no election after a held-up probe, and no doubling | 1.2, 7.1 | 0 to 1 | 1 of 2 |
| The third row with Reno | 1.0, 2.1 | 0 to 1 | 0 of 2 |
| The third row with a timer of 50 ms | 0.8, 0.8, 1.8 | 2 to 3 | 1 of 3 |
| The third row with 50 ms and Reno | 0.4, 0.6 | 0 to 1 | 0 of 2 |
| The third row with 10 ms | 0.3, 1.0 | 0 | 0 of 2 |
| The third row with 10 ms and Reno | 0.3, 0.5 | 0 | 0 of 2 |
| **The last, without the requests side by side** | 0.3 to 0.4 | 0 | 0 of 8 |

My first guess was the closed connections, which fill the log. I built requests that go on side by side, and they hardly helped,
because both towers wait for the same stalls inside etcd. That is [a patch](../patches/store-attempts.patch) now. A cap of 1 s on the timer added nothing.

## Cost

Linux has the option for the 10 ms only from 6.15 on, and a container may forbid `pidfd_getfd`. The connections then work as before,
with whichever options were taken. I had no such machine: the fourth row is the nearest to an older kernel, but has the patch too.
A delayed acknowledgement may cost a needless retransmission. A large fetch over a link that is both long and lossy is slower
with Reno than with BBR. Neither was measured.

## Test

`tests/cases`, case B103.
