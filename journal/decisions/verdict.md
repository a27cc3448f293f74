# From reports to a verdict

## One pass, one reader

The verdict, the export and `explain` must never disagree, and 216 million outcomes must take seconds.
We had planned on summaries or threads if a plain pass was too slow. It was not. One reader merges a
segment at a time, and the tally keeps 28 bytes for each phone and at most 600 stretches of time.

`report` on one Emerald Rapids core, page included. The first two rows are simulations, and the
rest made-up reports:

| Phones | Segments | Hosts | `report`, CPU | Peak memory | `export`, CPU |
|---|---|---|---|---|---|
| 40,000 | 30 | 1 | 0.26 s | 25 MB | 0.03 s |
| 400,000 | 30 | 1 | 0.40 s | 30 MB | 0.26 s |
| 40,000 | 120 | 1,000 | 0.54 s | 32 MB | |
| 40,000 | 5,400 | 8 | 1.95 s | 33 MB | 5.2 s, for 6.4 GB |
| 40,000 | 5,400 | 1,000 | 12.6 s, before the page had predictions | 22 MB | |

The page's predictions are 0.25 s of each. An outcome costs about 7 ns and a batch about 2 µs, in a
flat profile of `malloc` and Protocol Buffers. Only a whole match on 1,000 hosts would gain from
threads. Counting the commonest cause in a register saved 12% on the match (1.56 s against 1.78 s,
three alternating runs), and we took it out again for the plainer loop.

Viewers' figures and the costs of faults later raised the tally to 59 bytes a phone. Of those, an
outcome that is no miss or stall touches 7. On `bench/synthetic_run`'s outcomes the match on 1,000
hosts then took 14 s, and the profile was still flat, so the threads came after all. Four readers
each take the next half million outcomes, and the tally stays one plain loop. The live page keeps
to one thread, since the run needs the cores. Two alternating runs each, on four cores, with equal
output:

| Phones | Segments | Hosts | One thread | Reading ahead |
|---|---|---|---|---|
| 40,000 | 5,400 | 1,000 | 14.4 s, 13.9 s | 5.9 s, 5.0 s |
| 40,000 | 5,400 | 2 | 2.6 s, 2.5 s | 1.6 s, 1.6 s |
| 1,000,000 | 200 | 4 | 3.5 s, 3.6 s | 2.4 s, 2.5 s |
| 20 | 100,000 | 1 | 2.6 s, 2.6 s | 2.1 s, 2.2 s |

`export` had made the end of a row anew whenever the outcome differed from the last. With a table of
ends and the same readers, the match fell from 18.0 s to 5.4 s, and on two hosts from 6.7 s to 3.7 s.

Since a batch is so cheap, the reader reads every copy in every store instead of one of each. That is
how it gets past a damaged copy, and notices two different batches under one key.

## When is a host cut off?

The rule is that the host could reach nobody with its missing slots, "and other hosts heard them".
Any of them, or all? When both towers die, hosts stop a few slots apart. One that is a little behind
can reach nobody with the rest, and another host heard some of it. With "any", a silent tower would
turn into absence for that host and leave the 99%. So it is "all". The price is that a host which really is
cut off counts against the promise in a segment that was also partly off air.

Random faults then found the same hole from the other side. Hosts listed slots as missing that had come
late but in time, and five of twelve were called cut off while the towers were silent for all.
That was mended in the host, which now lists what its phones finally went without.

It came back a third time. When the towers return just before a deadline, some hosts fetch the
segment in time and some do not, and those were called cut off: 8 of 12 in one trial. The others had
"heard" the slots 1.1 to 1.9 s late, where the usual delay is under 30 ms. So a witness now also needs
a longest delay below half of the time that the first missing slot had until the deadline. A fixed
limit would not suit both 50 ms and 4 s segments. That narrowed the hole: a host that took that
long again to recover after the others still passed for cut off. `absence.md` tells how it was closed.

## When is a gap `down`?

Only between two chained records, and a rewound disk forges such a chain: it names an older
incarnation, or the right one with too early an end. Two things expose it: a batch of the
predecessor past its supposed end, and any incarnation outside the disk's lineage that began within the
gap, even one that sealed nothing. Either makes the whole gap unreported, not only the part that is
contradicted, because the forgotten incarnation may have gone on for any time.

## Broken or incomplete?

A run can have both a group below its promise and reports still to come. It is `incomplete`, since
the share is not final, and both reasons are printed. A second plan or a slow resume is `broken` at
once, since no later report can mend it.

## The interval

`intervals.md` tells how it is made, and how the first one failed once fades ran on.

## Measurements from before 0.6.0 was finished

### Speed

Made-up outcomes of Kestrel Arena, a fifth of them below the top layer, on four Emerald Rapids cores:

```sh
cmake --build build --target synthetic_run
build/bench/synthetic_run examples/kestrel-arena.toml --segments 5400 --hosts 1000 --out match
time layercast report match
time layercast export match > /dev/null
```

| Phones | Segments | Hosts | `report` | Peak memory | `export` |
|---|---|---|---|---|---|
| 40,000 | 5,400 | 2 | 1.6 s | 47 MB | 3.7 s |
| 40,000 | 5,400 | 1,000 | 5.4 s | 54 MB | 5.4 s |
| 1,000,000 | 200 | 4 | 2.5 s | 120 MB | |
| 20 | 100,000 | 1 | 2.2 s | 32 MB | |

Memory grows with the phones, and not with the segments. For a run that fell short over the air, `report` also
plans [its advice](advice.md#the-advice), after it has printed the verdict.
