# Runs at scale with release 0.2.0

The figures of the second round in [scale.md](scale.md), which names their commits. The feed then
left the towers at air time, and the store had no ledgers.

## How the runs were made

All rehearse `examples/kestrel-arena.toml`. The machines are virtual, with one core, 4 GB and
1,500-byte network packets unless said otherwise. Their speed differs by up to a factor of two, and their network runs through tunnels
on their own cores, which the shares of a core below include. A "judged" run was recorded and checked
as [promises](../../docs/promises.md) describes, with every outcome compared with `simulate`.

## 1,000 machines

```sh
layercast run examples/kestrel-arena.toml --cluster arena --receivers-per-host 41 --segments 150 --out run
```

991 hosts ran 40,000 one-phone receivers. The collectors had two cores, and the operator eight. That
one command had the run on air within 15 s, and gave the verdict.

At 39 s, 50 hosts were killed within a second, three of the first tier among them. The store's leader,
a tower and a collector followed within 4 s, and each came back after 25 s. At about 90 s another 50
hosts were cut off for about 40 s.

| | |
|---|---|
| Verdict | `kept`; judged, with no rule violated. The cut took 7 s to reach all machines and 9 s to heal, so in those seconds the judge allows a cut host's absence but does not require it. |
| Outcomes | 5,881,510 equal to `simulate`; the other 118,490 `down` or `cut_off`, all on struck hosts |
| A slot's way to a host | Median 33 ms, 99% within 56 ms, 99.9% within 97 ms. Every untouched host had every slot within 284 ms. |
| Verified decode after a segment's end | Median 28 ms, 99% within 57 ms, 99.9% within 96 ms |
| Acknowledgement after sealing | Median 123 ms, 99% within 15 s, 99.9% within 42 s. The cut hosts, which sealed over 1% of the batches, had to wait for the cut to heal. |
| A tower's own process, in calm | 25 MB/s and 10 to 11% of a core. With 91 hosts it was 25 MB/s and 9 to 10%. Both include the recorder's tap. |
| A host's core | Median 13%. The busiest averaged 46%, and 56% in its worst 2.5 s. |
| A collector's machine | 85% of one core |
| Stored outcomes | 3.2 bytes each |

## 100 machines

91 hosts of 40 one-phone receivers, with `--phones 3640`. Every run was judged, and `kept`. No present
outcome differed from `simulate`. On the *lossy* network each packet, each way, takes 20 ms and is lost
with a chance of 1%, from before the nodes start. There a host's bound on the time adds up to 100 ms to
the delays.

| Network | Segments and faults | A slot's way to untouched hosts: median, 99%, 99.9%, longest | A host's core: median, busiest | Rules violated |
|---|---|---|---|---|
| Clean | 120, with the script below | 28, 49, 360, 576 ms | 17%, 47% | None |
| Lossy | 40, calm | 142, 192, 196, 704 ms | 16%, 48% | None |
| Lossy | 150, with 186 random kills, pauses, cuts, power losses and clock steps | 144, 192, 226, 576 ms | 18%, 59% | None |
| Lossy | 130, with the whole first tier cut off ten times | 134, 744, 904, 1,344 ms | 20%, 53% | None |
| Lossy | 120, with the script | 142, 244, 896, 1,200 ms | 18%, 48% | Isolation, once |

The script crashes five hosts, a tower, the store's leader and a collector, and cuts off five more
hosts. Then it cuts off the whole first tier just as a segment ends, and last makes one-way cuts.

The last row is a limit. When all eight hosts of the first tier fall silent at once on this network,
the others take about a second to get round them. One host lacked one bundle at its deadline.

## A 90-minute match

```sh
tests/promises/check random examples/kestrel-arena.toml --segments 5400 --hosts 6 \
  --receivers-per-host 2 --mean-gap 12 --seed 90 --without wipe rewind \
  --loss 0.01 --delay-ms 10 --out match
```

On five cores of an Emerald Rapids Xeon, with 40,000 phones and 431 faults:

| | |
|---|---|
| Verdict | `kept`; judged, with no rule violated |
| Outcomes | 213,943,302 of 216,000,000 equal to `simulate`, and all the others absent |
| Memory | Flat for hosts (up to 25 MB) and collectors (8 MB). A tower's median stays at 63 to 71 MB, with peaks of 86. A store member's grows [with its plans](../../docs/internals/nodes.md#the-store), from 39 to 68 MB. |
| A collector's disk | 17 MB, or 0.08 bytes an outcome |
| `report` | 1.6 s in 34 MB |
| `export` | 216,000,000 rows in 7.5 s, in 16 MB |

## One machine

`tests/promises/check calm examples/kestrel-arena.toml` with these options, once each, on the Xeon. Each
run was judged and `kept`, with every outcome equal to `simulate` and none missed.

| Options | Cores | Decode: median, 99%, 99.9% |
|---|---|---|
| `--phones 4000 --hosts 100 --receivers-per-host 40 --segments 40` | 20 | 41, 87, 93 ms |
| `--phones 30000 --hosts 100 --receivers-per-host 300 --segments 15` | 32 | 162, 352, 368 ms |
| `--phones 1000000 --hosts 4 --receivers-per-host 32 --segments 30` | 32 | 300, 632, 680 ms |

30,000 processes are near that machine's limit of 32,768 process ids. In the first run, the largest
receiver held 651 kB of its own. Without GFNI, 32 cores carry
[about 800,000 phones](performance-0.2.0.md#the-largest-crowd).
