# The operator's tools, checked from outside

Part of [the last check of 0.5](../final-check-0.5.md). Later fixes were not put through it again. Rows such as B6 and D29 are those of
[the list of promises](promises.md). The italics that end a broken row say what became of its bug.

Commit bcdc1d6, by an independent tester, who is a model. Debian 12, Linux 7.3, four cores of a busy machine.

## Method

Every node was its own process of the unchanged programs, started by the harness of `tests/cases` or the lab of `tests/promises`.
The schedules and comparisons were new, but for the rows that name a *case*, which is one of `tests/cases`, run once.

- Under faults, each exported row was compared with `simulate` and with the faults. Most schedules ran once, and each find at least four times.
- Earlier releases made fresh runs and data directories. Their own answers, from a copy of the same disks, were the reference.
- Two random histories mixed 43 runs with backups (stopped, live and on air), 30 restores and over 120 fetches. In 27 more runs with random
  faults, towers and hosts were restored afterwards. Where the rows of a run's own directory changed, a check would have failed, and none did.

| Find | Harm | In 0.4.0 |
|---|---|---|
| O61 | A host restored from a backup made on air, beside restored or empty collectors, is `down` where it played. `broken` becomes `kept`. | No |
| O60 | With the back end on two machines and no operator, the death of one machine puts all later outcomes `in_doubt`. | No |
| O62 | B103 remains where `pidfd_getfd` is forbidden. The manual narrowed the promise, and lists no known issue. | Worse |

## (a) A fresh clone, the package and an install

| Check | Result | Evidence |
|---|---|---|
| `make run` on a fresh clone | held | `kept`, 40,000 phones, nothing missed or absent |
| Plan, run, report and export from the unpacked `.deb` | held | With an empty environment and the clone moved away: 1,022 slots; `bad-day` is `kept`; 12,000 rows, and every present one equals `simulate`'s |
| The same from `make install PREFIX=...`, of a clone from the git URL | held | The same figures. No installed file names the clone |

## (b) Earlier releases

| Check | Result | Evidence |
|---|---|---|
| 0.2.0: runs and data directories | held | The 13 tests of `tests/compat` for that release |
| 0.4.0 and 0.3.0: cluster runs with faults keep verdict, export and replays | held | Five runs on each of three clusters: kept, broken, a wiped host, a killed operator, and reports only in spools |
| Their data directories open whole, after SIGTERM (both) or SIGKILL (0.4.0) | held | Fetches into old and new directories equal the old release's, also after a new run. The store of 0.3.0 has only its last run, and the earlier directories still fetch their reports |
| Local runs of `bad-day`, and 12 simulations, from each | held | Exports and the verdict's words and counts are the same. `full-match` was not among them |
| Other figures of those runs | held, with changes | `mean_loss` with modes, as the changelog says. The work of 0.3.0's grouped layers, as in `tests/compat`. The interval of a group that an event struck is wider, which only "Fixed" hints at |
| A run of `files`, fetched after the upgrade | held | The dumped layers equal the files |
| Keys of 0.4.0 | held | 11 kinds of name, such as capitals, underscores, `host-1` and IPv6 |
| A tower's name that ends in a dot | held | It fails with old keys, and works with new ones and the old `id`. Neither `run` nor the tower's log names the cause |
| Versions do not mix | held | Status 4 for either operator, and for one node left behind. Old programs refuse all 11 converted directories |
| A backup of 0.4.0, restored after the upgrade | held | Some nodes, all members, and every node: each as the manual's table says |
| A host that was down across the upgrade; an upgrade on air | held | `incomplete`. The second became collected with a write-off |
| Steps for `peak_budget`, `--hosts-file`, a foreign `--data`, `--after-failure` and both towers dead | held | `full-match` needs 2.88 times the slots, or `shed_peaks`. The other eight examples of 0.4.0 plan unchanged. One tower and a fetch turn `in_doubt` into `kept` |
| The steps are complete | **broken** | They do not say that a layout of two machines now needs the operator: O60. *They do now, and [O60](../../bugs/O60-two-machine-back-end.md) is still open.* |
| Steps for traces, sweeps, the library and sizing | not checked | |

## (c) Limits

### The last table of the promises

| Limit | Result | Evidence |
|---|---|---|
| Reports that a crash takes from a full or hanging disk count as `down` | held | Both kinds of disk: unreported or `in_doubt`, and `incomplete` |
| The last 1.5 s of them always do | held while a parent lives | A segment 0.35 s past its deadline was unreported. If all parents die too, it is the known J209 |
| A report that never left a wiped or rewound disk is lost | held | Lost, and shown as unreported |
| An acknowledged report is lost with three disks | **broken** | Unreported while the parents keep running. Once they have restarted, a rewound host is `down`, and the run `kept`: O61. *Fixed since, but for [J301](../../bugs/J301-restored-with-the-towers.md).* |
| A plan is lost with two ledgers | held | `incomplete`, with `no_stored_plan` |
| Two restarted members wait for the third | broken, and known | P9. The verdict is true: `off_air`, `broken`. *Still open.* |
| In doubt a host is present | held | Now `in_doubt` and `incomplete`. A failed feed beside live collectors is `feed` and `broken` |
| A lone host that hears nobody is `cut_off` | held | Only when it was cut. With the other end paused it is `off_air`, and with the other end cut, `in_doubt` |
| A clock in doubt by over 0.5 s | held before air time | With 700 ms each way, `run` refuses to start. With 350 ms all is equal. A doubt that grows on air was not checked |
| No UDP, 2% loss and 20 ms | held | Equal at 1,000 slots. At 4,000, on a busy machine, `missed` and `broken` |
| Other work makes receivers miss | held | `missed` and `broken`, on that host alone |
| `slowest_resume` leaves hosts out | held | No longer so: a restarted host counts 1. Case P8 |

### Gained since 611951c

| Limit | Result | Evidence |
|---|---|---|
| A report taken from a rewound disk is `unreported` or `in_doubt`, and a crash is dated at most 1.5 s early | **broken** | O61: by 11 segments. *Fixed since, but for [J301](../../bugs/J301-restored-with-the-towers.md).* |
| Two members at a tower's address do not second it | **broken**, weaker | O60: 3,200 of 4,000 outcomes in doubt, where 0.4.0 is `kept`. *Still open.* |
| A kill excuses up to four segments | held, but under O60 | Three, as in 0.4.0. Under O60, eleven |
| Decodes need a reading, without the operator | held | 300 s with `spread_ms = 950`, delay, and a tower and a member dead. Also one tower, with two members away at the end |
| Both towers gone at the end | held | One segment in doubt, until a tower returns |
| 18% loss with 3 s of `plan_ahead` needs a recent kernel and `pidfd_getfd` | **broken**, weaker in words | O62. It holds with that call, or with 6 s or 10 s. No older kernel was tried. *Still open, and now a known issue.* |
| A crash dated early; unseen freezes; a kill for memory and a reboot | broken, and known | Cases J209 to J212 each give a false `kept`. *[J210](../../bugs/J210-members-frozen-at-other-addresses.md) is fixed since, but for [J320](../../bugs/J320-lapse-never-told.md). The others are open.* |
| A sudden delay of 0.4 s; tied ledgers | broken, and known | Cases J213 and K7. *Still open.* |
| Other lasting delays; no `schedstat`; freezers; stalls of the machine; a fast clock | held | Cases B222, B223, J207, K1, K2 and H10 |
| A kill near an out-of-memory kill is `in_doubt` | not checked | |
| No layer counts in the last 5 ms | not checked | |
| Receivers that a host can restart; plans in one transaction; slow leaders; long rebuilds | held | Cases J81, P10, C15, J120 and K6 |
| A run that 0.4.0 deleted can return once | held | It is listed as not collected, and fetches as `incomplete`. Its own directory stays `kept` |
| Runs that 0.4.0 collected leave the store in their turn | held | Their directories keep their verdicts |
| What the cluster keeps; 5,000 plans | held | 5,200 plans: status 4 until fetched. Then the last four stay, and the export is unchanged |
| Restoring some nodes, or all members | held | The random histories. No row changed while a member and a collector kept their disks |
| Restoring every node | held between runs | From a backup made on air, later segments read `off_air` or `down` in a new directory, though they aired. The manual does not say so: see O61. *It says so now.* |
| A tower that alone knows a lost run; erasing on a full disk; a replaced program | held | Cases J220, B260, B261, B262 and O2 |
| A member that brings back a run with a higher serial | not checked | |
| A stopped operator, a removed directory, a replaced run | held | The fault is skipped and named; status 4, and the run can be fetched; `incomplete`, with no rows for what never aired |
| A member's machine named `host-1` | held as written | That host's keys can read etcd, and no other host's. 0.4.0 took any key. |
| The metrics port | held | A request of 300 kB is dropped. It answers beside 200 silent callers, and drops one after 10 s |
| Sizing of a local run, and cores set aside | not checked | Beyond `make run` and `bad-day` |

## D79

| Part | Result | Evidence |
|---|---|---|
| `make run`, `make install` and `make deb` work on Debian 12 | held | See (a) |
| They install what they lack | not checked | Only etcd was lacking, and was fetched |
| `make test`; Debian 13 | not checked | CI runs the tests |
| The README's commands | held | All nine, from the installed copy. `half-time` exits 1, as its event breaks the run |
| Every example | held | All five sweeps and the real video run, every scenario that the README names works, and `multicast` builds. It was not run, and the other scenarios only in their 0.4.0 form |
| lintian | held | Status 0, and no tag |
| `find_package(Layercast 0.4)` | held | `multicast` builds against the install and the package. The machine had the other libraries too |
| The core builds alone, with no socket or clock | held | It builds and installs without its tests, and the library imports neither |
