# The promises of 0.8, under faults

A model that had written none of the product listed what the brief and the manual promise. It recorded runs of the crowd that `--fit` takes while nodes failed, and held the records against that list.

**With 486,000 phones and 24 faults, 7ab66c0d was `kept` and violated no rule. [So was the release's program](#again-after-the-last-fixes), with 595,000.** The check falls short in two ways:

- It had 18 and then 20 of the machine's 32 vCPUs, while other work filled the rest.
- A second run of that size, beyond the limits of promise 3, was recorded and **never judged**. The rival's simulation has one thread, and did not end in the time that we had. Only its rehearsal with 13,000 phones was judged.

## The method

All runs had Kestrel Arena, `--fit` and `--stand-ins always`, in [the checker's lab](../../docs/internals/testing.md#the-checker). Hosts had two receivers each.
The recorder heard both towers' slots, the store's plans and the collectors' acknowledgements. The lab read the hosts' rings and dead collectors' disks.
The judge held every outcome against `simulate`, the stored batches and the log of faults. `send --cluster` and `receive` ran throughout, on loopback.
[The script](../patches/full-crowd-check.patch) has each fault's time.

- **Within** the limits of promise 3, for 75 segments, with two packets in a million corrupt. One host at a time is killed, paused, cut off, loses power, or restarts on an empty disk, and the last vanishes for good.
  Meanwhile a tower, a collector and a store member are each killed, paused, cut off and wiped. A receiver is killed and another paused. A host is cut off, and both towers pause, for 1.15 s.
- **Beyond** them, for 40 segments, with a tower that proposes other plans. Three hosts lose power at once, then all collectors, then all store members while a tower is wiped.
  A host comes back on an old disk, the operator is wiped, both towers pause for 4 s, a host says goodbye, and strangers knock.

| | Within | Beyond | Within, small | Beyond, small |
|---|---|---|---|---|
| Program | 7ab66c0d | 7ab66c0d | 4a7bba9e | 4a7bba9e |
| Cores, hosts | 18, 12 | 18, 12 | 5, 6 | 3, 6 |
| Phones | 486,000 | 532,000 | 76,000 | 13,000 |
| Corrupt packets | Yes | No | No | Yes |
| Verdict | `kept`, with no excuse | `broken` | `kept` | `broken` |
| The judge | No violation | **Not run** | No violation | [14 outcomes](#where-the-judge-objected-and-the-product-was-right) |
| Outcomes | 36,450,000 | 21,280,000 | 5,700,000 | 520,000 |
| Equal to `simulate` | 36,348,750 | | 5,668,334 | 498,723 |
| Absent | 101,250 | 193,006 | 31,666 | 0 |
| `missed` | 0 | 36,135 | 0 | 0 |
| `off_air` | 0 | 1,180,724 | 0 | 21,253 |
| Played by stand-ins | 1,134,000 | | 354,676 | 58,502 |
| Segments that `receive` verified | 75 of 75 | 39 of 40 | 75 of 75 | 39 of 40 |

The main run's absences were one segment of the paused host, one of the killed receiver and two of the paused one. The other five host faults that moved phones cost no outcome.
Its record has 363,800 slots, 75 plans and 943 acknowledged reports. Five previews counted, and 260 layers were decoded again.

`broken` is right beyond the limits, where both towers stood still for 4 s. The segment that `receive` lacked never aired. **The large run's 36,135 misses were not traced.** By its verdict, they lie near the loss of all collectors or the towers' pause.

An earlier start of the main run was timed at 7.7 of its 18 cores, probably since other work still ran there, and took 160,000 phones. We ended it after about 20 segments for that reason, and did not judge it.

## Again, after the last fixes

01f6a580, b8aa21b9, b8f8a81c, b7e88c2f and 6dfba41c then changed the dealing of guests, the probe and the sizing. So the main run was repeated with fd25beef, the last change to the program.
The script and the judge were unchanged, but for four receivers to a host, on 20 cores. The model that started it had written some of the product.

`--fit` took 595,000 phones. The run was `kept`, and no rule was violated. Of 44,625,000 outcomes, 44,538,229 equal `simulate`'s, and the other 86,771 are absences of struck phones.
Stand-ins played 1,437,918, and no phone was out for too long. A second fetch and a verdict on one core were the same, and `receive` verified all 75 segments.

## The promises that these records can show

B is the brief. The others are pages of the manual. A plain "Held" is of the main run.

| # | Promise | Where | A record shows it broken by | Result |
|---|---|---|---|---|
| 1 | A reported layer and all below it are the source's | B | A layer above `simulate`'s, or sampled bytes that fail the aired checksum | Held |
| 2 | A decode that fails verification is `failed` | B | A phone with a corrupt packet that differs from `simulate` | Held, for 36,273 |
| 3 | A plan is committed before its first packet | B | An aired plan that the store did not hold by then | Held |
| 4 | No segment has two plans, also after a failover | B | Two digests among those aired, stored and heard by hosts | Held. With a rival, only when small. |
| 5 | Both towers send the same bytes | promises | A slot with two hashes | Held |
| 6 | Each group reaches its target in 99% of its present outcomes | B | The recount, within the limits | Held |
| 7 | A crashed receiver or host affects only itself | B | An unstruck phone that differs from `simulate` | Held |
| 8 | It resumes within 2 segments | B | A changed outcome after that | Held |
| 9 | A late decode is never on time | B | A layer from a process that was stopped or dead from the opening to the deadline, or a block's clock that is behind | Held |
| 10 | An acknowledged outcome survives crashes, on two disks | B, promises | An acknowledged batch that a dead collector's disk or the export lacks or alters | Held |
| 11 | Reports are never lost | B | An unreported outcome that no lost disk explains | Held |
| 12 | None counts twice | B | Two rows, or an outcome other than the one that the precedence picks from the stored batches and previews | Held |
| 13 | The loss of a relay, a tower, a member or a collector changes no outcome | promises | As 7 | Held |
| 14 | Nor does a host's cut, or a pause of both towers, of up to 1.2 s | promises | As 7 | Held |
| 15 | While stand-ins have room, a lost host's phones are out for at most two segments | promises | Three changed outcomes of one phone in a row | Held |
| 16 | Guests go home, and the verdict says who stood in | cluster | A guest of a host that has been well for 11 s, or other figures than the export's | Held |
| 17 | A phone is absent only for its own fault, and only for what that cost | promises | An absence that the log does not cover | Held |
| 18 | Silent towers and overload count under their own cause | promises | A changed outcome that is put down to the radio, or an absence from what never aired | Held, only when small |
| 19 | No absence hides a radio miss | promises | A share with replays other than `simulate`'s outcomes give | Held, only in the storms below |
| 20 | No phone has more time than a real one, and lost air time stays lost | promises | A block in a ring before its opening, over 1 s of head start, or a slot sent after its air time | Held. Lost air time, only when small. |
| 21 | The verdict and its exit status follow from the outcomes, on any number of cores | results | The recount, or another `report --json` on one core | Held |
| 22 | The cluster keeps a run until it is fetched | cluster | Another export after a fetch into a new directory | Held |
| 23 | On air, a run needs neither the operator nor its disk | promises | Any other rule, after its wipe | Held, only when small |
| 24 | Any node restarts on its own, an old or an empty disk, and none ends by itself | cluster, promises | An exit that the lab did not cause, or any other rule afterwards | Held |
| 25 | The store is back within 4 s of losing a member, and 15 s after all return | promises | A longer outage of the recorder's reads | Held. The loss of all, only when small. |
| 26 | Links refuse strangers, and forged datagrams change nothing | promises | A door that opens, or a counter of bad messages | Held, only when small |
| 27 | The crowd of `--fit` decodes in real time | B, cluster | A `missed` outcome of an unstruck phone | Held |
| 28 | `send --cluster` sends the rehearsal's packets, and `receive` verifies them | live | A segment short of its 2,500 packets or of its top layer, while a tower was on air | Held |

Row 1 decodes a sample again. Row 28 has synthetic bytes, so nothing was played.

## The promises that they cannot show

**None of these was checked here.** The last column says where else to look.

| Promise | Where | It would be shown broken by | Elsewhere |
|---|---|---|---|
| 1,000 machines of 40 processes; clocks need not agree; a slow host hands phones over | B, cluster | A record on separate machines | [Trials](../measurements/trials-0.8.md) |
| The largest accepted crowd, above `--fit`'s, is carried; a larger one is refused | cluster | Misses in a calm run | [Full machines](../decisions/full-machines.md) |
| Up to 18% loss, delay and blocked UDP change nothing | promises | As 7, on a bad network | Schedules, with small crowds |
| Full, hanging and damaged disks; backups; moving, adding and upgrading nodes | cluster | As 10, 11 and 24 | Schedules and cases |
| A machine that is frozen with its clock counts no late decode, also in a preview | promises | As 9, with a clock that stops | Cases; previews only by reading and unit tests |
| A crash by a process's own fault is `failed`; `stop`, `--replace` and `--write-off` | results, commands | An absence or a `kept` after them | Cases |
| Each worst phone keeps `plan_for` under bursts; `exact`, `bound` and `risk` hold | B, model | Many seeds of `simulate` at the smallest budget | Case T700 |
| A plan is the same on any machine and kernel | model | Two digests | Unit tests |
| A file with two readings is refused, and bad input has status 2 | traces, commands | A plan from such a file | Cases and fuzzers |
| The library gives true bytes, once and in order, for any datagrams | library | A false or repeated layer | [Live video](live.md) |
| `send` of an encoder keeps its delay, and receivers play on after its crash | live | `--stats`, and the pictures | [Live video](live.md) |
| The package installs, and every release's runs keep their verdicts | README, results | Another verdict | `tests/compat` |

## Half an hour on what nobody had tried

Before that, the same model aimed 26 runs of 4a7bba9e at previews, the head start and its sizing, and the threaded tally, on three or five busy cores. They had 560 faults and 35 million outcomes, of which stand-ins played 3.7 million,
and 217 previews took the place of a batch. **No outcome was lost, doubled or falsely timely, and no run was falsely `kept`.**

| Runs | What struck |
|---|---|
| 8 | Seeded storms on hosts, receivers and collectors, with fitted crowds of up to 320,000 and a second of head start. They had segments of 250 ms to 3 s, margins down to 100 ms, a deadline of 300 ms, or three cameras. |
| 1 | The same with `video.chunk_ms` |
| 9 | The same with 720 phones: deadlines of 200 ms and 4 s, no operator, corrupt packets, 3% loss, and hosts 190 ms away |
| 3 | Hosts or receivers that are stopped over a deadline, and lose their disk just after waking |
| 1 | Starved hosts that are then killed. It was `broken`, so previews did not pick out their good segments. |
| 1 | Receivers stopped at work during the head start: 53 of 56 stops cost a cohort, as they must |
| 2 | Pauses of both towers and cuts of 1.15 s, and one lost host under sizes that vary. Both fitted crowds equalled `simulate`. |
| 1 | Hosts that die while both towers fail |

`report` gave the same JSON and page on 1, 3, 7 and 14 cores, for a struck run of 320,000 phones and for 531,074 with streams, a move and an event, each with two players.
The fixes Z1600 to Z1704 were only read, and met in these storms. None was aimed at: Z1600, Z1602 and Z1704 need hosts with cores of their own.

Six runs left outcomes unreported and were `incomplete`, each within the judge's rule for lost disks. The five that we traced had a host that came back on an old disk.

### Where the judge objected, and the product was right

No schedule has these mixes, so the judge was left as it is.

- With 190 ms to every node, a restarted host took 1.8 s to find the feed. A stand-in's decode counted in place of its own equal one, where the judge expected it back.
- With both towers paused for 4 s and `corrupt`, 14 phones took a corrupt packet in place of a slot that never aired, and were `failed`. We replayed two. The judge allows that only after a stall, so `corrupt` moved to the run within the limits.
- A start that was starved for 0.6 s left its segments `failed`, as a hung start must. The judge knows no hung start.

## Four gaps in the tests, closed

| Gap | Now |
|---|---|
| The judge ignored a preview's withdrawal | It drops that preview. The lab cannot stop a clock, so only a unit test shows it. |
| Any host that died after an early opening could have a sure outcome | Only one whose preview counts. 28 records of `stand_ins_no_room` got the same findings from both judges. |
| No mishap held two segments with collectors 200 ms away | Those at 150 and 200 ms do. With 30 hosts, 0 and 1 of 500 seeds had a phone out for three, in a model with no head start. So 200 ms is the very edge. |
| The test of unused margin could miss S251 in the shuffled code | It asks for 3,305 kbit/s. The plan has 3,307, and 3,292 without the fix. |
