# Sizing a machine for a run

## The problem

0.2.0 played segment 0 with a sample of phones, and divided by the shorter of a segment and its deadline.
A stream with a quiet start then missed 38 to 62% of its outcomes. A spread breaks the other half of the
rule: some of the work cannot begin until a quarter of the deadline is left.

## Which segment

Planning and playing every size is too slow for a variable stream, and a cost model would have to follow
every change to the codes. So sizes only nominate: the most bytes and the greatest sum of squares, up to
each target layer, and the median. Those few are played. On one core the quiet start is now refused at
42 µs a phone, and `--fit` kept its promises with 12,000 phones and none missed.

## How much is late

| Option | Kestrel Arena at a spread of 750 ms |
|---|---|
| All the work must fit after the last slot | Four times the mean. It would refuse a million phones on any machine that we have. |
| A constant share is late | It is a third with groups, a seventh with dense rows, and all for a receiver of few phones. No constant fits. |
| **Play the segment look by look** | Chosen. At 2,500 slots, 15.7 cores for a million phones against 13.7 without a spread. |

The trial uses the receivers' own `Player` on a private ring, so it also pays for the extra looks, and for
drawing a channel again where a receiver would. Each look's work is released at its time and due at the
deadline, and the cores needed are the processor demand of that task set.

## Is it right?

Kestrel Arena at 1,029 slots, spread over 750 ms, on four cores of a shared machine. The trial asked for 23.2
cores for each million phones, so 32 cores, of which `run` counts 25.5, take a million.

| Phones, forced | Share of the four cores, by the trial | Missed in 8 segments | 99.9% decoded by |
|---|---|---|---|
| 125,000 | 73% | None | 960 ms of 1,000 |
| 145,000 | 84% | 0.6% | |
| 165,000 | 96% | 3.3% | |

So the fifth that is kept as slack is needed, and no more than is needed. A first try, while other work had
those cores too, missed 4 to 25% at all of these sizes. Sizing does not see other load.

## The start and the end

For two segments of 200 phones, from the command:

| | On air | From the last packet to the verdict |
|---|---|---|
| With the feed's whole lead as the countdown | 2.89 s | 0.26 s |
| With 0.7 s for a local run | 1.38 s | 0.17 s |

0.7 s of the start is the store's bootstrap and the nodes getting ready. Over loopback the towers can send
their whole lead at once, so it is complete at air time all the same. Between machines that burst would
compete with itself, and the countdown stays. Before, the end waited for the last deadline and 250 ms more.

The local countdown is now 1.4 s. A tower vouches only for slots that leave with half the lead to spare, so at 0.7 s
nobody vouched for segment 0. That did no harm until a dead host needed the towers' word too. A lone host that was
killed at 1 s then had segment 0 `off_air`, and the run was `broken`. The checker missed it because it runs as a cluster.

## What a receiver costs

With hundreds of receivers to a core, their own cost is most of the load ([K9](../bugs/K9-first-and-last-segments-miss.md)). For Kestrel Arena at 1,040 slots,
with two or three phones each:

| Option | µs a segment, with the phones | |
|---|---|---|
| The real run | 690 to 750 in the first segment, and 370 to 700 later | |
| A constant, and a trial of one large receiver | About 360 | It was one machine's, and one budget's. |
| Many small receivers in one process, as commit a9fce7b had | Not measured here | It has no wakes, and no page tables of their own. |
| **Up to 256 real processes** | 700 to 850 | Chosen. It also times their start. |

The trial holds the ring's clock at each look until all have slept, so a busy machine slows it without cutting its work short. The cost is shared
evenly among the looks, and goes through the same formula as the phones' work. A receiver of many phones is charged for its looks twice, here and in the phones' trial.
That is about 2% of the machine at four receivers a core.

The same runs showed a host at 3% of a core with 1,040 slots, where sizing counted 0.7%. It now adds 1% for each host. The back end took 0.3 cores,
where it counts 0.1 and the towers' planning and encoding. Builds shared those cores, so we left the rest to the slack.

## What the nodes cost

The slack did not cover it once there were many hosts ([M600](../bugs/M600-many-hosts-leave-no-margin.md)). These are the cores that each role took, for Kestrel Arena at 1,000 slots
and a spread of 950 ms. Each row is one run of 7 segments, on two cores of a virtual machine whose other cores were full.

| Hosts | Hosts' cores | Towers | Store | Collectors and operator | Sizing counted | It now counts |
|---|---|---|---|---|---|---|
| 2 | 0.09 | 0.07 | 0.28 | 0.05 | 0.13 | 0.39 |
| 4 | 0.15 | 0.08 | 0.23 | 0.04 | 0.17 | 0.47 |
| 8 | 0.30 | 0.11 | 0.26 | 0.05 | 0.23 | 0.65 |
| 20 | 0.85 | 0.14 | 0.30 | 0.08 | 0.43 | 1.17 |

| Option | |
|---|---|
| [Play the trial's phones in receivers of the run's size](../patches/run-sizing-small-receivers.patch) | Our first guess, and wrong. Among 187, a phone read 45 to 56 µs for 18 to 21. But that is about what the trial of real receivers charges already. |
| The true means alone | They would still accept about 180 phones on 20 hosts. 200 missed 18%, though builds shared the cores of that run. |
| **The means, and hosts counted 1 + 100 ms / margin times** | Chosen. A host's timers beat every 100 ms, so a beat's work may fall into any margin. We did not trace the bursts. |
| The same for the back end too | It would take a third from the usual two hosts, which missed nothing. |

| Hosts × receivers | Phones | Accepted now | Missed | Last decode, ms of 1,000 |
|---|---|---|---|---|
| 20 × 2 | 970 | No | 27% | |
| 8 × 2 | 2,900 | No | 5.6% | |
| 8 × 2 | 300 | Yes | None | 960 |
| 6 × 1 | 3,800 | Yes | None | 968 |
| 4 × 8 | 470 | Yes | None | 976 |
| 2 × 1 | 6,300 | Yes | None | 984 |

Sizing remains an estimate. Only a rehearsal of the nodes themselves could measure them on another machine, and it would take seconds before every run.

## With cohorts

[Cohorts](cohorts.md) have a whole frame in which to take turns. So the trial of looks, the processor demand and the second sizing of an advised crowd are gone, and
the phones need the plain sum of their work. The hosts count by their means. The margin is left in two refusals that no smaller crowd cures:
one phone that outlasts it, and hosts whose beat could fill half of it. The second refuses about the layouts that counting hosts three times did.

Four receivers to a core let the kernel even out late work. Now they would only hold up each other's cohorts, so the default is one. It is rounded up, since
three cores with two hosts would otherwise carry two cores' crowd. One core in 16 has no receiver, as a place for the other nodes' bursts. That share is reasoned, and
was not measured against none.

## More slack under cohorts

With cohorts, a crowd really fills its share of the cores. The advice was three quarters of the limit, or 60% of a core. Beside other
tests, case H2 then missed 6 to 14% of an unstruck host's outcomes in 4 of 44 segments. So in those spells a phone cost up to 1.97 times
what sizing had measured. Busy siblings of the virtual cores are the likely cause, which we did not prove.

The advice is now three fifths of the limit, or 48% of a core. That costs `--fit` a fifth of its crowd, and the crowds in
[cohorts.md](cohorts.md) predate it. A crowd at the limit itself still needs a quiet machine.

[Large machines now run fuller](full-machines.md).

## The rules in detail, as of 0.6.0

### How `run` sizes a machine

Before a local run it measures the load on the machine itself.

1. It picks the segments that could be dearest: those with the most bytes, or the greatest sum of
   squared layer sizes, up to each group's target and over all layers. Shed layers do not count. It also picks
   the largest segment for each degree of loss that events and shared fades bring.
2. It plays each with up to 4,000 of the crowd's phones, in [cohorts](cohorts.md#cohorts) as a receiver does. If the
   dearest would keep 40% of the machine busy, it plays that again on all cores at once.
3. The phones need the sum of their work in each `segment_ms`, whatever the spread and the deadline.
4. It starts up to 256 real receivers, and times their start and their first segment, which is their dearest.
5. It takes off the towers' planning and encoding, and the nodes: 0.3 cores for the back end, and 4 to 5% of a core for each host.
   Short segments cost more: at 100 ms, half a core and 9%.
6. The phones and receivers may fill four fifths of the rest. `--fit` takes three fifths of that crowd, since a busy neighbour can halve the speed of a virtual core.

By default there is up to one receiver to a core, rounded up so that all hosts have as many. One core in 16 gets none.

The *margin* is `deadline_ms` less `spread_ms`. However small the crowd, `run` refuses:

- a phone that takes over four fifths of the margin, counting the receivers that play on its core meanwhile;
- so many hosts that their work of 100 ms would fill every core for four fifths of the margin. At 50 ms, that is over nine to a core.

It also refuses a run that a tower cannot plan or encode in real time, and more receivers than a host can
[restart in two segments](receivers.md#starting).

A tower, store member or collector starts at full speed, and outranks the phones. So in a local run one that starts
again keeps to a third of the cores, from 1 to 3, or to half of the spare ones if that is more. If the scenario kills or restarts such a node,
those cores are set aside for the whole run: hosts keep off them, and the phones must fit the rest. The store then takes
longer to return, which counts against `plan_ahead`. There is no split while the hosts' weight with the scheduler
is enough for their load: a twentieth of the machine for two hosts, and three quarters for 100.

Cores are those of its CPU affinity and control groups. Free memory is the least of the machine's and of
what each control group above it has left before it is throttled or killed, in version 1 or 2. The disk needs 390 MB for the store, and
a byte a slot for each plan. On a cluster, `run` [times each machine](dealing.md#rehearse), and [judges it by the same rules](admission.md).

A small local run is ready 0.7 s after the command, plus planning. It counts down for 1.4 s, and gives its
verdict 0.2 s after its last packet. On a cluster the countdown to air is at least 2.2 s, so that the feed
builds its lead at its usual rate.

## Later rules, as of 6444f18c

- A rented core's speed changes with its neighbours. So with `--stand-ins never`, no machine counts as faster than the slowest tenth of those with the same processor.
- A host that is too slow gets no phones if the others can carry them. Without `--receivers-per-host`, a crowd that does not fit 40 receivers to a host gets about one to a core.
- `run` also refuses larger tables and traces than a host can read again within two segments, and restarts in the scenario that hosts could not make by then. Each takes a core for about 160 ms.
- A crowd that fills over a quarter of some machine's room gets up to a second more of head start. It comes out of the lead: blocks open earlier, and the towers send as before.
