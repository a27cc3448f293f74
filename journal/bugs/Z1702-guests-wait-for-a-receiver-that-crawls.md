# Z1702: Guests wait on an idle core for a receiver that crawls

Status: open
Found by: reading, and shown in [a model's test of stand-ins](../checks/stand-ins-and-verdict.md) at e09af1e2.

## How it showed

Three hosts had a core each. One was killed. Then one of a stand-in's two receivers was bound to another core, beside three busy processes, for 12 s. The stand-in's own core was mostly idle,
yet none of its 7,564 guests was played for 11 segments. They were `down`. Nor did that receiver's own phones move, and about 7,000 of them were `missed` in each segment. The run was `broken`.

## Cause

A guest receiver waits while the host's own are at work, and cannot see where they run. The host's probe looks at its cores, finds them idle, and so sheds nothing.
A slowdown of the whole machine is seen, and moves both.

## Why it is open

Each cure that we thought of costs more than the bug. None was built.

| Cure | Against |
|---|---|
| Shed guests that go unplayed, or seats that miss | Decoding time depends on losses, which must steer no move. |
| Wait only for receivers that begin cohorts often | Beside a busy neighbour all receivers crawl, and guests would then take their time. |
| Play while the kernel shows idle time | Under a cgroup's quota, cores are idle that the host may not use. And it would not mend the receiver's own phones. |

It takes something that slows one process and spares its siblings. The verdict does not hide it: the receiver's own misses count, and the guests are replayed.

## Test

`tests/cases`, case Z1702, which is expected to fail.
