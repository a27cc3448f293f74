# Dealing phones to the hosts that are there

## The problem

Release 0.5.0 gave phone P to host P mod N. With one host of 20 dead, `run` gave up after its whole `--wait`, and left an `--out` that
could not be used again. The slowest relay set the crowd, and overload showed only afterwards, as `missed`.

Commit a9fce7b had a dealer, which was shelved with the rest of that work. Its cards, its swaps in the tree and its lessons are kept. Who
is timed, when a deal is uneven, and what happens to a host that fails late are new.

## Where the deal is kept

In the run's settings, so whatever finds those has the deal: a restarted host, a fetch, `explain`. A second record would add a state with
settings and no deal, and a refused run would already have taken the air. So the hosts are mustered before anything is stored.

A host may pass the muster and then fail to get ready. `run` then deals again from the same measurements, and stores that as a new run.
Its directory could be made only after that, but an `--out` that cannot be written would then end the run on air for nothing. So it is
made first, and taken back.

The muster has links of its own. That costs the operator two more handshakes for each node, and lets it plan a fitted crowd in between
with no link timing out.

## The shape of a deal

Stretches of consecutive phones would give one host only the dear group. So hosts take a few cards each, round after round. With n phones
to a host, √n / 2 cards follow its room to 1 / √n. Cards are rounded up only where there is room.

Most readers that assumed the even deal said `phone % hosts`. One did not: the ruling bounds a group's unconfirmed outcomes by
its phones over the hosts. On a strong host that bound would have been too low, and called a run `broken` that was only in doubt.

## Who is timed

| Option | Result |
|---|---|
| Every host spins on all its cores at once (a9fce7b) | Thirteen equal hosts on two cores got 0.05 to 0.07 cores, and 0 to 678 phones. The deal follows the scheduler's luck. |
| Divide a machine's cores among the hosts at its address | Wrong once they are pinned, have quotas, or have addresses of their own. |
| **One host spins for all that share its boot, host name, CPUs and quota** | Those get equal parts. One host alone on a core and three on another got 479, 146, 146 and 146 cards. The 840,000 small phones that `--fit` chose missed nothing. |

An even deal is kept while it leaves every host half of its room. Measurements vary: the same core took 2.0 and then 1.3 millionths of
itself for a phone, two seconds apart, though with other receivers. Below half load nothing is gained by following that, and a crowd
of one phone to a process stays one. A share under 2% of a machine is settled by 64 phones, with no spinning.

From a9fce7b's trials on 508 cores: the dearest of three timings counts, since the luckiest of 61 hosts was overrated by most of its
slack. And all cores are timed together, since a lone thread has a whole physical core, and one host that looked twice as fast missed
2 million outcomes.

Beside a run on air, the timing runs at idle priority, and the last count of cores stands.

The nodes' own work is charged at the figures of a local run, which are for a busy machine. For 72 hosts on two cores those exceed the
machine whatever the crowd, and a refusal could name none that fits. So phones are always granted a quarter of the cores. That is a judgement, and no measurement.

## Luck in a timing

I guessed that the dearest of three timings, on all cores at once, would do for any machine. It does for machines of four cores or
more, whose cores have many neighbours: none of 14 missed over 0.02%. A machine of one core has one neighbour, which doubles or halves
its speed for seconds on end ([S550](../bugs/S550-timed-while-the-neighbour-idles.md)).

| A machine's phone costs | For GFNI on that pool | Against |
|---|---|---|
| Its own timing | 21 to 44 µs | Every small host that read under 28 µs with GFNI missed 0.5 to 27%. |
| The dearest of a longer timing | Not built | One machine stayed fast for 25 s, and every start would wait that long. |
| At least the median of those with its processor | 34 µs, not run | The slack is a fifth, so a core in its slow spell of over 40 µs would be full. |
| At least the dearest of those | 44 µs, not run | Among a thousand, one sick machine would set the crowd. |
| **At least what the slowest tenth of those read** | 40 µs | A machine that really has its cores to itself is underused. |

## The tree without the hosts that are away

| Option | Against |
|---|---|
| Leave the holes, and let the search for spares fill them | With the first tier away, the whole match runs on what is meant for an emergency. |
| Number the rest anew | Nearly every host moves, at three handshakes each. |
| **Swap each with one of the last** | Only those, and the hosts below them, move. |

A restarted host knows no run, so it dials the parents of its own number. They never heard its last process, and its true parents did. So
it takes no run time until one of those has answered, or 400 ms have passed. That is the rule of any start: spares are tried only after
that same silence.

## What it cannot do

- Phones do not move during a run. At a9fce7b, speed that changed on rented machines cost three hosts of 55 some outcomes at the full offer, and none at 79%.
- A restarted host whose three first candidates were all left out has to search for the run, which begins after 400 ms.

## The rules in detail, as of 0.6.0

### Rehearse

```sh
layercast run examples/kestrel-arena.toml --cluster arena --out first-try
layercast stop arena      # takes the run off the air; what was reported can still be fetched
```

1. `run` waits for a tower, two collectors and nine tenths of the hosts, or `--min-hosts`. It leaves out the other hosts once none has
   come for 5 s. They get no phones, and the verdict names them in `hosts_left_out`.
2. One host of each machine times the scenario's dearest segment. That gives each host's *room*: the phones that it can carry beside its
   relaying. A crowd that does not fit is refused with one that does, unless you give `--fit` or `--force`.
3. It deals the phones evenly if that leaves each host half of its room, and otherwise by their room. `export --hosts` shows who had which.
4. It stores the settings, waits until the nodes are ready, and starts the clock. If a host fails meanwhile, it deals again without it.
5. It copies reports and plans into `--out` as they come.

It can do without one member, one tower and one collector, whether that is dead or hindered, as by a full disk. It waits 5 s for each,
and names it. Ctrl-C ends the command, but leaves the run on air.

- Each host starts `--receivers-per-host` receivers. The default is 40, halved until every host could restart its own in time.
- Phones stay where they were dealt. A machine that slows down during the run shows as `missed`.
- A video's `files` must be at the same path on both towers.

Nodes serve one run after another, and a new run takes the air from the one before. While that is on air, the nodes first try the new
one beside it: towers plan its first segments from their video, hosts start receivers for it, and both write to their disks. If too few
pass within `--wait`, `run` exits with status 4 and the other run stays on air. Only a node that fails in the seconds between
this trial and air time can cost both runs.
