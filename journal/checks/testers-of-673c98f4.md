# Outside tests of 673c98f4, and of the first fixes after it

Seven models tested the real programs as users would. None had written the code or read this journal. Each find repeated, and passed with its trigger left out. Each has its file in [`bugs/`](../bugs).
The machine was busy throughout, and each tester had two to five cores.

## 673c98f4

| Part | Finds | What held |
|---|---|---|
| A record of rehearsals, against the promises | N101 to N104 | 52 runs with 398 faults, 13.9 million outcomes and 13,472 acknowledged reports lost or doubled no report or plan. 1,222 dumped layers of simulations equalled their files. No host reported a layer of the 113 blocks through which it stood still, and no tower exceeded its budget in 4,919. |
| The operator's tools | N201 to N210 | An upgrade from 491e7f72 with unfetched runs, 11 examples on a cluster, added hosts under 9 faults, 45 recoveries of the store, 600 damaged databases, and the package |
| The library, live video, tables and plans | N301 to N318 | 261 random plans kept their bounds in simulation. Three kernels agreed in 77 runs, the library decoded exactly at full rank, and 176 resaved tables were not misread. |

N101, N102 and N205 are one bug. Most of the worst came from previews, which no outsider had seen.

The record did not check these by themselves: a single receiver's pause, a decode that just misses its deadline, and the bytes that a cluster's phones decode.

### What its documents promised beyond e09af1e2

- Previews usually cut a vanished host's doubt to nothing, and to two segments at most.
- Stand-ins keep their two segments with collectors up to 200 ms away.
- The dearest stretch of segments sets the accepted crowd, by the shares in the manual.
- One trace is not taken for every MCS, and stale readings, late packets and senders of bursts are not misread in silence.
- `receive --stats` estimates the share of packets that did not come, and the live delay is at most twice `segment_ms` plus `deadline_ms`.

## The fixes, at d376e285

Each tester had under 20 minutes on the programs.

| Fixes | Finds | Caused by the fixes | What held |
|---|---|---|---|
| The verdict, previews and versions | N401 to N403 | N402 | KB6 on real nodes in six forms, write-offs, wiped collectors, upgrades from two releases, and 230 MB of settings |
| Claims that lapse | N501 to N503 | N502, N503 | Hosts that stutter, with segments of 200 ms to 3 s. Neighbours at 97% of the accepted crowd. Four calm matches moved nothing. |
| Live video | N601 to N612 | N602, N604, N605, N609 | x265, Xvid, MPEG-1 and 2, a wrap of timestamps, eight more codecs of sound, and multicast over both families |
| Plans and traces, at 2a1556ce | N801 to N806 | N803, N806 | 105 certificates against a reference, with 1,500 to 7,500 blocks each |

**Nobody has tried to break** the fixes of the pages (1f7e6811), of sizing (b9fcdab3, 21fed800), or any of these testers' own finds but N101 to N103.

## Leads

Each was seen once, or only read.

- A power cut left six outcomes in doubt although the disk came back, with segments of 100 ms.
- After `stop` and a cut, eight outcomes stayed in doubt.
- A host that was rewound just after the last segment held `run` up for 20 s.
- A host that got SIGTERM just before air time had its cost listed as unexplained.
- Restoring all collectors beside a lost host with guests gave `incomplete`.
- `run --out` waits for ever on a directory that another process has locked.
- A preview is made only if no phone was late, so whether a lost host's last segment is in doubt depends on that.
- `Sightings::stood_in_for` and the remaking of plans do not see previews.
- A restarted host dials no collector for up to 1 s, so a feed that fails just then may read `down`.
- `run --cluster --fit` does not time the machines again if the smaller crowd changes `packet_bytes`.
- A turn whose block came late or in part never makes a claim lapse.
- A table of sizes with a row for each rendition is read the wrong way round, with only a note.
- With a clock of whole seconds, packets that are 1.6 s late partly count as heard.
- Closed GOPs of x265 with leading pictures get the warning for open ones.
