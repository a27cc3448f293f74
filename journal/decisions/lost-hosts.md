# Hosts that do not come back

## The problem

Only a host's own disk could prove it absent, and a rented machine takes that disk with it. Four hosts of 200 cost the whole of `--wait`, and then made a sound run `incomplete`,
or `broken` after a write-off: see [Operating 0.5.0](../measurements/operating.md) and [M900](../bugs/M900-lost-host-is-never-absent.md).

Absence is the easiest way to fake a kept promise. A host whose feed has failed, one that hangs and one that has crashed may all stop reporting too.

## The rule

A dead host and one that is cut off from everybody look alike, but both are absent. So others can prove it, by saying whom they had links to.
`lost_hosts.h` has the conditions. Only unreported segments are ruled on, so a run in which every host reports is judged as before.

| Who says whom the collectors heard | |
|---|---|
| Nobody: a missing batch shows it | A replacement that finds no feed never learns the run, so it has nothing to report. It would be `gone`. |
| The collectors, in reports of their own | They would need the run time, a lineage and a spool. |
| **The towers, which the collectors tell** | Chosen. A tower has all three, and makes a record of each segment anyway. |

| Who says whom a relay fed | |
|---|---|
| A mark when a link opens or closes | A mark that is still on its way looks like none. |
| The tree | Hosts take spare relays. |
| **Each batch** | Chosen. A lacking batch shows as a silent relay. A leaf's batch does not grow. |

Only the chosen ones were built. A link counts for as long as it is open, which is up to 3 s after a machine has vanished. A host that is mute still gets datagrams for that long.

## Where the design on paper was changed

| On paper | Built | Why |
|---|---|---|
| Late batches for segments that were proved `gone` count as absent. | A host's own word replaces the ruling. | A pure function cannot know which batch was late. So a host that is starved until its links close would always be excused, although its batches say `missed`. The price is that such batches can turn a `kept` into `broken`, if the host had no supervisor. |
| The two collectors are in touch with a tower that sent the block. | A host that had the block heard one of them. | A zone that is cut off with a tower and two collectors goes on sending for `plan_ahead`, and hears nobody outside. It would prove any silent host gone. |
| "It would otherwise have had the block, as today." | Some host must have had it. | Today's rule believes a tower if all hosts are away. A back end that lost its uplink would have every host `gone`. |
| A silent tower may hold the block until `plan_ahead` after the store last heard it. | Until `plan_ahead` after its last record, and while it is on the roll. | The store keeps no such time, and reports nothing. A tower that reaches the store and no collector can so feed hosts that are `gone`, if they reach no other node. That does not depend on how they decode. |
| The segments before a successor's first are in doubt. | They are `gone` if nobody saw the host just before them. | A successor's record dates its start. Otherwise every replacement costs three segments, and a goodbye cannot leave none. |
| Witnesses go on for 5 s after the run. | One last roll, and only if a host is missing. | Those segments are misses either way. The roll only ends the wait. |

Two things were not foreseen. A relay with no phones makes no batches, so it would be a silent relay for ever and block every proof. It puts its children on the roll instead, and [counts as silent](../bugs/S360-silent-relay-with-no-phones.md) only while it is on none.
And a local run has no supervisors' processes, so its operator keeps every host on the roll.

A host that is seen again needs no second proof when it is lost again without a report. That would take a second pass over all batches.

## Each condition is needed

`lost_host_test.cpp` runs the real logs and rules on about 1,900 made-up histories. Each condition was removed by itself, and these then failed.

| Removed | The history that shows it |
|---|---|
| Two collectors | A host with a failed feed reaches only the two that the towers cannot hear. |
| A host had the block, for a proof | The back end loses its uplink for good. |
| The same, after it | The feed fails for all while a host is gone. |
| That host heard a collector of the roll | A zone with a tower and two collectors is cut off, and the third is dead. |
| Not on the roll | A failed feed beside full collectors, a host that hangs, and reports that come after the verdict |
| A roll, after the proof | A replacement finds no feed while all collectors are dead. |
| Not fed | A replacement is cut from the collectors. |
| No silent relay | A subtree is cut from the collectors, and later lost. |
| No silent tower | A zone plays on from its own tower. |
| A failed feed outweighs a goodbye | A host gets notice just after it has lost a block. |
| Unseen after a goodbye | A replacement starts at once, and never reaches a collector. |
| The supervisor's report | A host crashes for good. |
| Unseen before a successor, by relays and by rolls | A replacement finds no feed, and is itself replaced. |
| Off the last roll, a short silence, and a host that reported the end | A host hangs, is cut from the collectors, or all are cut off. |

The properties found one fault in the first version. It let a successor's start explain the links of four segments of 2 s, and so hid 5 s in which an earlier replacement had looked for its feed.
Case M401 found another, which the properties had missed. A goodbye explained all links of the next 5 s, also those of a successor whose reports were lost with a restored backup.

## What it costs

Each was run once in the lab, with segments of 1 s.

| Schedule | Hosts lost | Segments in doubt |
|---|---|---|
| `hosts_lost_for_good` | Three without notice, one of them at the run's end, and two with | 14 in all |
| `zone_lost_for_good` | Two, together with a tower | 16.5 each, for the silent tower |

At 8 for each, a tenth of the hosts cost a match of 5,400 segments 0.015% of its outcomes. A run of a minute on ten hosts cannot afford one, and is `incomplete`.
In case M900 the verdict came 6.4 s after the last deadline.

## What is left

- A host that is replaced without notice, and before any proof, leaves unreported outcomes as before: [S227](../bugs/S227-replaced-before-any-proof.md).
- The collectors keep a run with lost hosts until those are written off, since a disk may yet return.

## The rules in detail, as of 0.6.0

### Hosts that do not come back

A rented machine can be taken away with its disk. Its phones are then `gone`, the verdict names it in `hosts_gone`, and
`run` waits for it only 6 s after the last deadline. A machine with an empty disk may take its name at any time.

| The host | Its phones are |
|---|---|
| Got SIGTERM, and said goodbye | `gone` from its first unsealed segment |
| Vanished | Misses `in_doubt` from its last batch to the proof, then `gone`. That is about 5 s if its links were closed, and 8 s if they fell silent. |
| Vanished in the run's last seconds | `in_doubt`, if no collector or tower hears it 5 s after the run |
| Crashed for good | Present and `failed` |
| Hangs while its supervisor runs, or was replaced without notice before any proof | Unreported |

Collectors tell the towers whom they have links to, which is the *roll*. Towers and relays record whom they feed. A segment proves a host gone if:

- two collectors called the roll, and a host that heard one of them had the whole block;
- neither the host nor its supervisor was on any roll, and no node that reports fed it; and
- no silent node can have held the block. A relay can if it was fed, and a tower for `plan_ahead` after its last record.

The host then stays `gone` wherever nobody has a link to it. A segment is `in_doubt` if it reached no host, has no roll, or left while a successor sought its feed, and one that no tower sent is `off_air`.

If the host returns with its disk, `report --cluster` fetches its own account, which takes the place of all this. So a `kept` can become `broken`
if that shows a crash of which no collector could be told, or an overload that silenced the host and any supervisor.

## Later rules, as of 6444f18c

- Only the collectors are told of a crash. So if they have lost reports of the time at which a host fell silent, its misses are `in_doubt`. A goodbye then counts only if the host
  was never seen again, up to its next known start or a tower's last roll.
- A start that fails gets on the roll before it ends. A supervisor that crashes aborts its host and starts again, so that gap is `failed`.
- A host that is killed together with its supervisor, and then rebooted, looks like a loss of power.
