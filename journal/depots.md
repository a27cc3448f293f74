# Depots: bad news must not depend on its host's disk

## The problem

[The check of 0.4](cluster-check-0.4.md#what-went-wrong) left a false `kept`. Four hosts were cut from the feed while all
collectors were dead, which is `broken`. Their disks hung as well, and they lost power before it all ended. Their successors
found a record that ended when the disks hung, and twelve segments of `feed` became `down`.

A smaller hole had the same cause. A report waited 0.5 s for its disk before it left from memory, and a feed parent's word
was given 1 s of slack. So a disk that hung just before a crash hid the last one or two segments.

## Why no rule can tell

Take a host that really loses power at the moment when the other's disk hangs and its feed is cut, and that returns at the same
time. Its disk, its parents and the collectors hold the same bytes in both cases. A rule must call both `down` or neither. The
plain crash must stay `down`, so the cure has to be new evidence. These were compared on paper:

| Option | Why not |
|---|---|
| Trust no gap in which the collectors were dead | A host that restarts during any outage of theirs leaves the run `incomplete`. |
| The host stops when it can neither write nor reach anybody | It has no slots then, so it serves nothing anyway. The same segments are `down`, and the verdict is the same false `kept`. |
| It stops whenever it cannot write or report | A stall of shared storage, which costs nothing today, would break the run. |
| A lease, written ahead | A dead host and a hung disk let it lapse alike. |
| Write ahead that the feed is dry | It covers only a disk that hangs after the cut, and a host that is killed while truly cut off would be present. |
| A mark in etcd | A thousand hosts would need its port and a quorum, and the outcomes would still be lost. |
| **Leave the reports with the store's members** | Chosen. In that schedule they were alive and in reach all along. |

## What was built

A depot is the collector's own code, run inside each store member. Collectors copy from depots as from each other, and before they
answer the operator. So the verdict, retention and the operator did not change. Only the sender is new.

**Only bad news goes there.** Losing a good batch cannot help a run, and a thousand hosts that report to the store throughout
an outage of the collectors would compete with the commits of plans. For the same reason bad news first gives open links to the
collectors 0.5 s: a slow store makes every batch bad, and must not be made slower for it.

**Every report now leaves from memory at once.** [excuses.md](excuses.md#a-full-disk) had refused that, since after a power loss a
collector would hold a batch that the disk denies. An incarnation's record now says how many batches may be ahead of the disk,
which is those of 0.5 s. Older records say none, so stored runs keep their verdicts.

## Measured

In the lab, one trial each. The planted bug takes the new part out.

| Schedule | With the planted bug | Now |
|---|---|---|
| `hanging_disks_no_feed_and_no_collectors`, in which the store loses power too | Segments in which the hosts ran are `down` | `incomplete`: 1,264 `feed` outcomes arrive, and expose the gap |
| `disk_hangs_over_the_last_report` | Not `broken` | `broken`: 146 `feed` |
| `hosts_die_with_failing_disks`, collectors alive | | `kept`, with nothing unreported |
| `collectors_down_for_a_minute`, with a host's power loss | | `kept`, as before |

## What is left

Evidence can always be taken away by more faults. A host whose disk forgets, and that could reach no collector, no member and no
parent, is `down`. It was cut off from everybody, so its phones were absent in any case. The same verdict follows if all
who hold its traces are wiped, or are out of reach until the verdict. Refusing a verdict whenever the store is away at the end
would close the last of these, and would make `incomplete` every such run in which a host had restarted.

A crash also still takes a report that is on its way: for one trip over the network, or for 0.5 s if the collectors have just
fallen silent and the disk hangs too.
