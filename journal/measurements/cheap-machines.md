# A match on cheap machines

## The problem

[Lost hosts](../decisions/lost-hosts.md), [dealing](../decisions/dealing.md) and the [registry](../decisions/registry.md) were tried together only on loopback, with 20 hosts and no zones. There a lost machine's links
close at once, where a real one's fall silent. And only the product counted the outcomes.

## Who counts again

| Option | Against |
|---|---|
| Add up the export | It has the product's rulings in it, so a false `gone` adds up well. |
| The judge of the schedules | Its recorder dials fixed addresses, and its lab has no supervisors and no hosts that are left out. |
| The rule for lost hosts once more, in Python | It would share every mistake of the design. |
| **The stored batches, and the lab's log of faults** | It cannot place a fault's edges, so it gives two bounds. Both must lie on one side of the promise. |

Only the last was built, with the first beside it. At first it took a host for away only if that covered a block's whole way, from its first slot to its report.
Each edge was then six segments wide, and the small match could not be decided. A dead host needs only its turn covered, and one that is cut off the way of its last slot.

## Half the speed

The lab has no right to control groups. So half of the hosts are pinned to a third of the hosts' cores, and the dealer sees two machines.
The crowd is a share of the one that a refused `run` offers.

## Results

Each is one run, on cores of their own of a busy machine.

| Size | Phones | Verdict | After the last deadline | In doubt | Other differences from `simulate` |
|---|---|---|---|---|---|
| Small | 15,000 | `kept` | 6.1 s | 2.6% | None |
| Small, with a failing feed | 18,000 | `broken` | 6.2 s | 3.1% | Only where it failed |
| Medium | 34,000 | `kept` | 6.8 s | 0.55% | 1,041 of 4,080,000 outcomes `missed`, so the trial failed |
| Medium again, to record delays | 43,000 | `kept` | 6.8 s | 0.54% | None |

Those misses were 31 groups of at most one cohort each, on slow and fast hosts alike. Of them, 28 lay in segments 64 to 104, on up to six hosts at once.
That run's hosts took 502 core-seconds for 34,000 phones, and the second's 316 for 43,000. So other work on the same physical cores is the likely cause. It was not proved.
We first blamed that receivers take turns only within one host. But twelve to a core are one wave at this margin anyway.
The first was also offered a fifth fewer phones, so the machine was slower then.

The small match is far from that edge. With a busy loop on each of its five cores, both kinds passed, and the slowest cohort took 75 ms of its 250.

## The full match

The first try, at c49ae190 on 32 idle virtual cores, gave **no verdict**. The lab put the zone's cut into one nft rule of 20,000 pairs of addresses, which was too long for a netlink message.
So no zone was cut, and the lab ended the run after its last fault, at segment 283 of 300. A cut now lists the two sides.

Until then 115,000 phones played on 190 hosts, through the losses, the replacements and the tower's move. The machine was about 35% busy.
Of 30.8 million present outcomes none was `missed`, 0.23% were in doubt, and the slowest cohort took 136 ms. The worst group stood at 99.48%. Nothing was compared with `simulate`.

Both kinds then passed, on 24 cores while other work had the rest. The recount agreed, and no rule was violated.

| Program | Feed | Phones | Verdict | After the last deadline | In doubt | Held to `simulate` | The worst group's misses |
|---|---|---|---|---|---|---|---|
| be1d936 | Sound | 75,000 | `kept` | 7.4 s | 0.15% | 20,736,691 outcomes | 0.28 to 0.40% |
| 8697ed1 | Failing | 70,000 | `broken` | 7.8 s | 0.16% | 18,549,119 outcomes | 3.3 to 3.7% |

The second was started twice. We ended its first start at segment 0, having put other work on its cores by mistake.

## The rules in detail, as of 0.6.0

### A match on cheap machines

```sh
tests/promises/check match full --out out/match                  # must end `kept`
tests/promises/check match full --failing-feed --out out/unfed   # must end `broken`
```

A pool of hosts runs under its supervisors, in three zones. Half of them have half the speed. Hosts are lost with and without notice, relays among them,
and some get successors on empty disks at new addresses. At half-time a zone with a tower is cut off, and later the other tower moves to a new address.

| Size | Hosts | Dead at the start | Lost | Replaced | Segments | Load | Promise | Cores |
|---|---|---|---|---|---|---|---|---|
| `full` | 200 | 10 | 20 | 5 | 300 | 50% | 99% | 32 |
| `medium` | 70 | 4 | 8 | 2 | 120 | 50% | 98% | 12 |
| `small`, which the tests run | 24 | 2 | 4 | 2 | 48 | 10% | 95% | 5 |

The verdict must come within 15 s of the last deadline, and every phone must equal `simulate` wherever no fault struck its host.
A recount from the stored batches and the log of faults must reach the same verdict. `delays.csv` says when a core kept a thread waiting.
