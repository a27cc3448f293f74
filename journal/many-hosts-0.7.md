# Many hosts on one machine

[The trial on 1,000 machines](trials-0.6.md) failed by [S553](bugs/S553-late-readings-swamp-the-lists.md), and showed [KA8](bugs/KA8-cut-heals-link-by-link.md).
Both are fixed, but separate machines could not be had for 0.7.0. That trial and its result stay as they are.

## The question

With as many hosts as one machine carries, does a run keep its promises through a zone's cut that heals slowly, and the loss of a tenth of its hosts?

## The pass mark

It was written before any run had a verdict. The run must be `kept` without `--force`, and violate none of [the match's rules](cheap-machines.md).

## The trial

Kestrel Arena runs at its smallest budget of 965 slots, with a margin of 50 ms. Each node has a network namespace, and each host 40 receivers of one phone.
`run` accepts about nine such hosts to a core. They get all cores but two, which go to the towers, the store and the collectors.

| Second | Fault |
|---|---|
| 120 to 150 | A third of the hosts are cut off, with a tower, a store member and a collector. The links fail in a random order. |
| 210 to 240 | They heal, in another order. |
| 507 to 510 | A tenth of the hosts vanish without notice, one of the first tier among them. |

The size of the pool seeds those orders. The lab logs each link's times, so a host may be absent only while it was cut from both collectors outside its zone.

### How long it must be

The plan leaves half of the 1% for faults. In segments of the whole crowd, they cost:

| Fault | Segments | From |
|---|---|---|
| The lost hosts | 0.8 | A tenth of the crowd, for 8 s |
| The cut's two edges | 1.0 to 1.3 | Pilots 2 and 3 |

So the crowd must be present for 420 segments, and it is absent for about 30 more. The run has 600, as on 1,000 machines, which allows 2.85 for faults.
A pilot is too short to be `kept`.
