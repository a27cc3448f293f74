# The promises of 0.6, under load

A model that wrote none of the code held [the list of promises](final-check/promises.md) against the new manual. It then recorded loaded runs while nodes
of every role failed. Rows such as B6 and D29 are that list's.

No run gave a false layer or a second plan, lost an acknowledged report, or was falsely `kept`. Three things broke a promise:

| Finding | Broke | Now |
|---|---|---|
| [S480](../bugs/S480-containers-take-no-turns.md): hosts that share cores but not a network took no turns, and missed in a crowd that `run` had accepted. | B6, B7, B8 | Fixed in c6411870. The seed that failed then held, with the same crowd, in both layouts. |
| [S481](../bugs/S481-crash-before-the-seal.md): a host that missed one phone, and crashed in the next 250 ms, left all of that segment unreported. | B11, D12 | Fixed in f2e2add7, after these runs. The segment is now `in_doubt`, so its outcomes are still lost. |
| A host that vanishes among other faults leaves 8 to 10 segments `in_doubt`, and one that gets notice up to 7. | B6 | A stated limit. Both runs of 70 segments that lost three hosts of 20 were `incomplete`. |

## The list against the manual

The manual is that of 5998ad0e, and the earlier one that of 5ec6ec6. Rows that are not named here stand as they were, or are stronger.

| Row | Change | What was done |
|---|---|---|
| B1 to B5, B9 to B12 | No longer said to hold always | Restored |
| D34, D58, D60, D65 | Gone: `run` ends once all reports are in, and stops its nodes. Nodes refuse newer databases and bad reports. A kept verdict names segments with nobody present. | Restored |
| D7 | Two limits had gone although they still apply: short cuts, and hosts that are cut off together | Restored |
| B1, D10, D15, D30 | Too wide for renditions, a scenario's faults, a host that stays down, and loopback | Reworded |
| D4 | **Weaker:** [S321](../bugs/S321-a-short-cut-piles-waves-up.md) | A known issue at that commit |
| D10 | **Weaker:** without the operator, decodes can stay `in_doubt` | A true limit, which came with confirmed deadlines |
| D29 | **Weaker:** 18% loss needs Linux 6.15 if a host restarts, and else a long `plan_ahead` | A true limit |
| D70 | **Weaker:** alternating losses may also have a larger budget refused | Left |
| D61, D66, D77 | **Withdrawn:** the next run lifts a fault at once, an event never widens an interval, and a sender of 0.3.0 decodes | Each has an upgrade step |
| D48, D60, D64, D72, D73, D76, D78, D80 | **No longer stated:** a mistake in a scenario or a limit of the machine is named, 1 MB with any code, a smooth fall, a sweep's early refusal and shared plans, a kernel that the CPU lacks, dark mode, print and saved plots, and that no empty record passes | Left out. D48 and D73's refusal were tried once, and hold. |
| D9 | Receivers now see a block early, and each cohort has only the margin. So no phone has more time than a real one. | As strong |
| D11, D12 | A lost host's gap is `gone` or `in_doubt` where others prove the loss | Changed on purpose |
| D16, D40, D80 | `--after-failure` is not needed, the planner spreads to 50 ms before the deadline, and Kestrel Arena needs 965 slots | Stronger |

These promises are new:

| Row | Promise | Result |
|---|---|---|
| D81 | A layer counts only within the margin of its cohort's start. | Misses showed under S480, and `latency_ms` stayed at 50. No receiver was stopped mid-cohort on purpose. |
| D82 | A host of a pool needs no address. One that is lost for good is `gone`, with no step by hand. | Held, with the doubt above. Nothing was unreported. |
| D83 | On a cluster, `run` names a crowd that fits. | S480 broke it. It now holds at three fifths of that crowd. |
| D84 | SINR seats, an LTE carrier and a capped video keep the share at the smallest budget. | Held |
| D85 | An imported rendition arrives bit for bit. | Held |
| D86 | Streams have one plan. A phone that moves counts in its new group, and a planned event keeps the share. | Held |
| D87 | Any node can move during a run, and `run` starts without a tenth of the hosts. `status`, `stop`, `ladder` and `watch` do as listed. | Not checked |

## Method

The lab and the recorder are those of `tests/promises`. [The patch](../patches/promise-check-0.6.patch) has the new parts: the scenarios, the schedules, and a recount of
B1 to B13 that shares no rule with the judge. Every run got both the judge and the recount.

- A seed draws the losses, the sizes, and uneven groups, of which the largest has 10 to 26 times the smallest's phones. The code and the spread are the defaults.
- The budget is 1% above the smallest. The crowd is three fifths of what `run` says will fit, which kept the hosts' cores 21% to 49% busy.
- A pool of 10 to 20 hosts has three cores, and all else a fourth. In a *shared* run, all use the four.
- Every 2.5 s or so, two or three faults begin that all overlap. They are kills, power losses, pauses, cuts either way, blocked UDP, and wiped, rewound, damaged,
  full or hanging disks. A tower and a quorum remain, and hosts keep their disks.

| Drill | Adds |
|---|---|
| `arena` | Nothing: four layers under bursts |
| `lte` | SINR seats on an LTE carrier, capped video, and the operator's death |
| `video` | Imported renditions, corrupt packets, and a rival tower |
| `streams` | Three streams, two moves, a planned event, and the operator's death |
| `lte-streams` | Two streams, moves and a planned event on LTE, with corrupt packets |
| `lossy` | 3% loss between nodes, with delay, repeats and reordering |
| `lost` | Capped video. A relay vanishes, and two hosts get notice, of which one is replaced. |
| `reckless` | Its own faults: all members, both towers, all collectors and the feed fail in turn, with a rival and no operator. It must not be `kept`. |

## Runs

Each ran once, for 40 to 70 segments. A seed was repeated only to trace S480 and to try its fix. "Before 6c231892" is a draft of that commit.

| Commit | Drill | Seed | Phones | Faults | Verdict | Lowest share | Result |
|---|---|---|---|---|---|---|---|
| be1d9364 | `arena`, shared | 8101 | 22,200 | 53 | `incomplete` | 97.18% | **S480 and S481:** 32,188 missed, 1,850 unreported |
| be1d9364 | `lte`, shared | 8102 | 20,400 | 43 | `kept` | 99.56% | **3,702 missed**, presumably by S480 |
| be1d9364 | `arena` | 8101 | 25,800 | 53 | `incomplete` | 98.36% | **S480 and S481:** 21,783 missed, 2,150 unreported |

The first run's cores were 100% busy, and nothing explains that. From here until the fix, the lab made each host count its neighbours, **which hides S480**:

| Commit | Drill | Seed | Phones | Faults | Verdict | Lowest share | Result |
|---|---|---|---|---|---|---|---|
| be1d9364 | `arena` | 8101 | 25,800 | 53 | `kept` | 99.77% | Held, which showed the cause. That crowd was only 46% of this run's advice. |
| be1d9364 | `lost` | 8104 | 10,200 | 68 | `incomplete` | 98.49% | **B6 in doubt**, and all else held |
| be1d9364 | `reckless` | 8105 | 22,800 | 19 | `broken` | 88.07% | Held |
| be1d9364 | `video` | 8103 | 21,600 | 32 | `kept` | 99.85% | Two false alarms, below |
| be1d9364 | `lossy` | 8106 | 24,000 | 41 | `kept` | 99.67% | One false alarm, below |
| Before 6c231892 | `streams` | 8107 | 32,400 | 58 | `kept` | 99.53% | Held |
| Before 6c231892 | `lte-streams` | 8108 | 25,200 | 42 | `kept` | 99.94% | Held |
| 0d2a3c54 | `lte` | 8201 | 19,200 | 41 | `kept` | 99.98% | Held |
| 0d2a3c54 | `arena` | 8201 | 22,200 | 48 | `kept` | 99.70% | Held |
| 0d2a3c54 | `video` | 8201 | 26,400 | 30 | `kept` | 99.83% | Held |

With the fix, and no such help:

| Commit | Drill | Seed | Phones | Faults | Verdict | Lowest share | Result |
|---|---|---|---|---|---|---|---|
| 6a54aa19 | `arena` | 8101 | 25,800 | 53 | `kept` | 99.77% | Held |
| 6a54aa19 | `arena`, shared | 8101 | 22,200 | 53 | `kept` | 99.78% | Held |
| 6a54aa19 | `lost` | 8301 | 17,400 | 61 | `incomplete` | 98.50% | **B6 in doubt**, and all else held |
| 6a54aa19 | `streams` | 8301 | 27,000 | 56 | `kept` | 99.77% | Held |

After the last fixes, an author of the code repeated the checker's script unchanged, with new seeds:

| Commit | Drill | Seed | Phones | Faults | Verdict | Lowest share | Result |
|---|---|---|---|---|---|---|---|
| 8697ed13 | `arena` | 41642 | 20,400 | 45 | `kept` | 99.56% | Held |
| 8697ed13 | `streams` | 41642 | 18,600 | 51 | `kept` | 99.76% | Held |
| 8697ed13 | `lost` | 41642 | 13,200 | 65 | `incomplete` | 97.42% | **B6 in doubt**, and all else held |
| 8697ed13 | `video` | 38353 | 28,200 | 27 | `kept` | 99.87% | Held |
| 8697ed13 | `lte-streams` | 38353 | 17,400 | 43 | `kept` | 99.94% | Held |
| 8697ed13 | `reckless` | 38353 | 21,000 | 19 | `broken` | 87.83% | Held |
| 8697ed13 | `lte` | 27098 | 17,400 | 45 | `kept` | 99.75% | Held |
| 8697ed13 | `lossy` | 27098 | 24,000 | 38 | `kept` | 99.79% | Held |

## The recount

These are the sums of the second and third tables.

| Row | Evidence |
|---|---|
| B1 | 17.7 million outcomes, none above `simulate`. 700 were decoded again, and equal the files or the aired checksums. |
| B2 | 1,929 corrupted decodes gave no layer. 60 were decoded again. |
| B3, B5 | 778 aired segments, each with one plan on air, in the store, on hosts and in the fetched run. No read after a first packet lacked it. |
| B4 | 103 segments that one tower sent only in part or not at all, and the other whole |
| B6 | 61 of 69 groups. The other eight are those of `lost`, and pass without the misses in doubt. |
| B7 | 14.8 million outcomes equal to `simulate` beside faults elsewhere. All 1.4 million absences lie at a fault of their own host or receiver. |
| B8 | 452,115 outcomes equal in the second segment after a fault's end |
| B9 | 441,495 outcomes of phones that stood still past the deadline, with no layer |
| B10 | 9,183 acknowledged batches, each in the export with the stored layers. 79,114 receipts borne out by collectors' disks. |
| B11, B12 | One row for each phone and segment, and the verdict's totals equal the rows |
| B13 | 755 segments in which a tower that no fault touched sent exactly `budget` slots |

A copy of one record was spoilt in eight ways. The recount then failed B1, B3, B5, B7, B9, B10, B11 and B13. It did not notice a cut that was taken off the log, which had made nobody absent.

### False alarms

- The judge asked for the layers below a rendition, which no phone decodes. ecc027a4 mends that.
- The recount's B13 twice found too few slots, and was narrowed to towers that the tap heard on time. Once a wiped tower took 4.9 s to return, and rightly dropped
  slots whose time had passed. Once the tap got a segment a second late and in part, though the tower's own record has every slot.

## Not checked

- Separate machines, frozen clocks, a whole match, B15 and B16. No run came near the full crowd that `run` advises.
- The planner, the files, the library, the pages and the package: D41 to D55 and D66 to D80, beyond the two tries above. B14 got one simulation, of `same-average.toml` with
  seed 8109. At the smallest budget its groups had 99.54% and 99.61%, and a plan that ignores bursts left one at 78.87%.
- Strangers, upgrades, backups, overload, supervisors, and several runs on one cluster.
- The reference is the product's own `simulate`, so a mistake that both share shows only in the sampled bytes. The store is read four times a second, so B3 could miss a briefer lapse.
