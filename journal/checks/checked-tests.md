# Checks of changes to tests

Up to 0.4.0, 27 changes to existing tests were checked only by their authors. The checker of old changes to tests, who is
a model and wrote none of them, read each commit and the test as it stood at `b2e3f91`. A *mutation* is a fault planted in
the product for one run. Where a row names none, its judgement is by reading.

| Judgement | Rows |
|---|---|
| As strict, or rightly changed | 2, 3, 5, 9, 13, 14, 15, 16, 20, 21, 23, 25, 26 |
| Weaker, and restored or replaced | 1, 4, 6, 7, 8, 11, 12, 22, 27 |
| Weaker, and restored in part | 10, 24 |
| Weaker, and left so | 17, 18, 19 |

The restored tests of the table reader found two wrong answers, [J150](../bugs/J150-list-of-lost-packets.md) and
[J151](../bugs/J151-times-in-few-rows.md). Both are fixed.

| | Test and change | Commits | Judgement and reason | Done |
|---|---|---|---|---|
| 1 | `test_a_stored_run_reads_as_it_did` ignores the work of layers in groups. | `2fdf3b3` | Weaker. Another decoder rightly gives other counts, but any count passed, in 108 replayed layers. | They are compared with what 0.4.0 gave. A mutation of `dependent` for groups fails five runs. |
| 2 | `Sizing.LeavesLessRoomUnderAShortDeadline` expects 6.25 for 10. | `ad5ef75` | Rightly changed. The work has 160 ms for 100, and both limits are scaled by exactly that. The tolerance went from 5% to 4.8%. | Nothing. |
| 3 | `Timetable`: a lone phone looks early once. | `9c88615` | Rightly changed, with the product. The count is still exact, and the look's time is now checked too. | Nothing. |
| 4 | `Phone.TellsTheLastSlotThatItNeeded` and `WaitsForAMissingSlot…` followed the code. | `9c88615`, `58f4c5a`, `3fdd7f3` | Weaker. Nothing but the code vouched for the slots, and the two sides of the wait went from slots 5 and 6 to 6 and 11. | The sides are 7 and 8. A new test finds the needed slot by plain peeling, on random receptions of three codes. A mutation that waits too long after the last row fails both. |
| 5 | The pinned order and digest of XOR rows were replaced. | `58f4c5a`, `6b19965`, `3fdd7f3` | Rightly changed. No release had the earlier orders, and the pins of older codes stayed. | Nothing. A mutation of the copies' order fails the digest and four stored runs of 0.4.0. |
| 6 | `Phone.ABatchHoldsOnlyAStripOfAHugeLayer` allows a whole layer for a quarter. | `25851d0`, `1f312e9`, `3fdd7f3` | Weaker. The heap rightly grew with the dense rows, and with a batch of 64 for 32, to 5.2 MB of programs. But the limit then left 3 MB for payloads. | The limit is three quarters. Packets of 16,000 bytes may add only 1/32 of the layer to what packets of one strip take; they add 11 kB. A mutation that holds 2 MB more, within the old limit, fails. |
| 7 | `XorDecoders` ran 24 slots above the smallest budget on a trace. | `6b19965` | Weaker, and it hid [N9](../bugs/N9-xor-rows-on-a-trace.md). | Already back at 4. On a trace the promised layer must now be dense. |
| 8 | `XorDecoders` had a tenth of the corruption. | `fc8953d` | Weaker. | Already back in full. |
| 9 | `CodeChoice`, `Lanes` and `Predictions` check XOR rows for groups. | `e33f77b` | Rightly changed, as the planner makes no groups. "Above 1" says exactly that copies are sent. `Lanes` also lost dense rows with three copies, which the planner never makes. | Nothing. A mutation that sends no copies fails `CodeChoice`. |
| 10 | `Budget/Example`: Kestrel Arena's reference rose to 1,417, and the lower margin to 1%. | `650a755` | Weaker on both sides. The planner [gave those slots up](../decisions/planner-prices.md) on purpose. | The margin is 0.5% again. The reference stays: the planner needs 1,424, so 1,410 would fail. That is a cost of 1% in slots, and no bug. |
| 11 | `Budget.TheSmallestForARunIsEnoughForEachOfItsSegments` was removed. | `650a755` | Weaker, since `min_budget` has its old meaning again unless peaks may be shed. | Restored, and it passes. It also passes with shedding, so the `EachSegment` tests are the sharper guard. |
| 12 | The audit excuses a falling bitrate below `peak_budget`, and skips segments under `protect = "group"`. | `650a755` | Weaker. The excuse covered a fall of any size, and no case needed it. | The excuse is gone. A mutation that takes 3% off there fails `Audit/Peaky/5`. The segments' check was already back. |
| 13 | `Headroom` compares only segments that are sent, and fixes its packets. | `650a755` | As strict. The first has one size and sheds nothing. In the second, the expected half now follows from the packets. No limit moved. | The first asserts that it sheds nothing. |
| 14 | The planner's arithmetic was pinned anew. | `87f51a4`, `650a755` | Rightly changed. The pin shows a difference between builds, and is still to the bit. Real decoders check that predictions are right. | Nothing. `77f5d73` moved it too, and nothing has since 0.4.0. |
| 15 | `MarginalPaths` took a mean of 32 samples, dropped a code, and then went. | `693b4bb`, `650a755` | Rightly removed, with its code. The dropped code was a loss while it lasted. | Nothing. `XorPaths` holds today's sampler to the same 10%. |
| 16 | The limit on a hang is 1,800 s for 600. | `893b7ac`, `66505fe` | As strict. It asserts nothing of the product, and a hang still fails. A sound test has taken 754 s under QEMU, so 600 would depend on the machine's load. | The two slowest audits are split in halves. Side by side on a shared machine, the wholes took 364 and 381 s, and their remedies alone 222 and 273 s. |
| 17 | ThreadSanitizer ignores races in `std::regex`. | `f494fdc`, `0abc02f` | Weaker. It would also hide a race in our own expressions, or in a server's routes. Ours are local, per thread, or constant. | Left. cpp-httplib is not instrumented, so a report need have no frame of it to name, and a narrower rule could fail CI by chance. None was tried. |
| 18 | Sanitizers run 16 of the audit's 74 cases. | `3539cec`, `a22610b`, `b10b267` | Weaker, for time. It is now 27 of 98, with some of each kind but the motley ones without shedding. | Left. Once, at `aaa7a26`, 66 of the other 71 passed under ASan and UBSan. One was stopped after 15 minutes, and the four halves of row 16 were not run. |
| 19 | The audit never runs on aarch64, nor any planner test on under 8 cores. | `961ce42`, `893b7ac` | Weaker, for time. The planner's other tests run there in CI, with the pin of row 14, and plans are compared with those of x86-64. A difference that only the audit's scenarios reach would pass. | Left. |
| 20 | Tests of memory and open files are skipped under sanitizers. | `4db5123`, `e4017cb`, `767a03c` | As strict. They would measure the sanitizer, and all four run in `make test`. | Nothing. |
| 21 | `make test` skips what needs Chromium, QEMU or ffmpeg. | `b12ef67` | As strict in CI, which installs them first and stops if it cannot. | Nothing. |
| 22 | `cuts_with_a_short_deadline` lost its cuts under 1.1 s. | `712577e` | Weaker. They were taken out because they failed. | `short_cuts_with_a_short_deadline` has them, each twice, at the old deadline, and allows no absence. It passed 3 of 3, and fails with a lead of 50 ms. One run of such cuts with segments of 200 ms, which once gave `feed`, changed no outcome either. |
| 23 | Random faults take the store's disks one at a time. | `2105776` | Rightly changed. The manual promises no plan whose every disk is destroyed, and the judge was given no excuse. Only `--reckless` is affected, which CI never ran. | One run wiped all three within 2 s. The store forgot six aired plans. No other rule was violated, and all 15,840 outcomes equalled the simulation. |
| 24 | `Fit.FindsTheFadesThatMadeALongTrace` asks 76 ms of a median, for 75 of one trace. | `17b8565` | The old limit [held by its seed](../decisions/fit.md), but the new test was weaker: three of its seven fits had no upper limit. They range from 69.6 to 87.9 ms for a true 60, which errs on the safe side. | None may exceed 90 ms. |
| 25 | `test_a_few_misses_in_a_hundred_thousand…` takes its misses from an event. | `08f1ada` | Stricter. The count is exact, and 4 misses would round to 100%, which 6 to 9 would not. | Nothing. A mutation that rounds up fails it. |
| 26 | The sweep page's tooltip is tested on another group. | `0135c3a` | Stricter. Only a share above 0.99995 would round to 100%, and the test now requires one. | Nothing. |
| 27 | The table reader's tests name their columns, or expect a refusal. | `e74646b` | Naming is the product's new rule. But files that had to be refused were dropped as well, which is weaker. | 26 are back. Two of them were read wrongly until `486fb5d`: a list headed `lost_seq` (J150), and a few rows of sizes that begin with a time (J151). |

## The changes since `5ec6ec6`

The checker of the fixers' changes to tests, who is a model and wrote none of them, read every changed line of `tests`
from `5ec6ec6` to `33c5c69`. No existing bug case or schedule, and no seed, was changed.

| Test and change | Judgement and reason | Done |
|---|---|---|
| The judge allows a doubt where a parent died (J33). | Too wide, and in two cases too narrow. | See below. |
| The judge allows a doubt where a kill meets a failed feed (J35). | Rightly changed. It needs a logged fault of the feed or the host near the kill, and excuses no absence. | Nothing. |
| `Towers.OneThatPlansTooSlowly…` waits for its demands (J111). | Weaker. It no longer required that every slot be counted as aired, late or unplanned. It also takes any stretch of 30 segments for one fixed stretch. | The count is back. A mutation that leaves skipped slots uncounted fails. The free stretch stays, since a fixed one depends on speed. |
| `Feed.AParentMarks…` was replaced. | Rightly changed, with the product. It compares four marks exactly, for two. | Nothing. |
| `absent-from-silence.patch` moved to `merge.cpp`. | As strict. It tests the judge, with the same wrong answer, schedule and rule. | Nothing. |
| Two `Sizing` tests pass in costs, and the remedy is half the limit. | Rightly changed, as the costs are now measured. The other tests charge receivers nothing, and new ones check that charge. | Nothing. |
| `HostTest` waits for its spool and its record. | As strict. No caller passes on an empty spool, and the record's value is still exact. | Nothing. |
| `History`, the model behind `Excuses`, makes the host's new marks. `ReceiverPoolTest` looks for debuggers as the host does. | Rightly changed, with the product. No old property or count of trials moved. | Nothing. |
| `PlanCacheTest`, `receivers()`, `living_processes()` and the round trip of an incarnation | As strict. Only their set-up changed. | Nothing. |
| The audit, `Budget`, `Headroom`, `Phone`, `Fit` and `test_stored_runs` | Stricter, as the table above says. `SlowMotley` makes every check of seed 4, which sanitizers skipped before too. | Nothing. |

### Which death leaves a doubt

`_may_have_run_unseen` took the death of any tower or host, if some fault came near each collector within 9 s. Now:

- Faults must have kept the host from all three collectors at once, within 3 s before the first death. Each counts for 3 s after its end.
- The other node must have been able to hear the host since then.
- It must be a tower, one of hosts 1 to 16, or a host with a lower number.

On 300 random schedules like those of CI, the rule excused 55 segments of a host that nothing else excused, and now 30 of those.
What it excuses in CI's own schedules is the same.

It cannot be held to a host's three regular parents. A host that hears none of them for 400 ms tries spare relays and the towers, and
warns all that it is linked to. Lost packets or a busy machine can cause that with no fault in the log. So in a cluster of up to
16 hosts any node may be a parent. To know more, the recorder would have to watch each host's links.

The old rule also raised false alarms, since it wanted the parent's death within 4 s of the host's. In two trials, a host that was cut
from the collectors was killed, and a parent died 5 s later. One parent had been paused since before the kill. The other had been cut
from the collectors, and lost its disk. Neither could record how the trouble ended, so the product rightly doubted a segment, and the judge
objected. The 4 s now count to the start of such a hindrance. Both trials pass, as do four others at the new rule's edges.
`test_judge.py` has the bounds.

By reading, one false alarm is left, as before. A host that is paused or starved between sealing a batch and reading its acknowledgement
warns its parents too. If it and a parent then die within 3 s, the judge may object to a right doubt.

## Seven cases and two allowances that only their authors had checked

A checker who is a model and wrote none of them read each change at `bcdc1d6`. A mutation here undoes the case's own fix.
B200, B228 and B262 were changed before their first commit, so their earlier forms are known only from the journal.
The checker of the next section made the changes under "Done", and did not repeat the mutations on them.

| Test and change | Commits | Judgement and reason | Done |
|---|---|---|---|
| B200 has a hard event for the tester's mild one. | `75b3127` | Rightly changed, and a mutation that counts segments after the end fails it. But the fix has a second half, for an event's fades. The case's event has none, so a mutation of that half passes. | Both pairs also run with `burst_ms = 20000` in the event, which failed the second mutation in the first check. |
| B220 has a deadline of 250 ms for 500. | `f076a0e` | As strict. The demand is the same, and the batch is sealed sooner before the kill. The mutation failed it 2 times of 2, and the old form still passes. | Nothing. It would be safer if it needed some outcome `in_doubt`: any other `broken` or `incomplete` passes too, as before. |
| B223 has 120 ms of delay and 110 to decode, for 60 and 50. | `f076a0e` | Somewhat weaker. The delay still exceeds the deadline by 10 ms, and no doubt is allowed. But the mutation left 40 and 200 of 320 outcomes in doubt, against all 320 in the old form. And an error of up to about 100 ms now passes, for about 40. | The old figures are back. |
| B225 has 40 phones for 400, and counts only doubts in segments 22 to 36 that follow an absence there. | `f076a0e` | Weaker. The mutation failed it 2 times of 2, but only by segments 35 and 36, at the very edge of the window. Doubts from 37 on now pass. So does a host that has the whole cut in doubt, or all of it as sure misses, which is the bug at its worst. | Every doubt from 22 to the last absent segment counts. If no cut is proven by 36, or a doubt precedes the first absence, the case cannot tell, which fails too. It keeps 40 phones. Later doubts and sure misses still pass. |
| B228 puts its members at the tower's address. | `7532425` | Narrower than members at addresses of their own, but that form is kept as J210, which has since been fixed. The demand is C38's. The mutation fails it. | Nothing. |
| B262 leaves no room for the tester's 400 kB, with short runs. | `f661a5a` | As strict, and harder on the disk. It exits 2 unless the log has pages that the file lacks and the run has expired. The mutation fails it. It no longer has a large log. | Nothing. |
| C16 has a stream slower by a third, and 60 ms for 40, on under six cores. | `9e2108b` | The same on six cores, which the runner gives it wherever the machine has them, as in CI. On fewer it is weaker for any fault that depends on the rate alone. For its own bug it is as strict, by reading: the old fetch's rate falls by the same third. One run of 0.4.0 on two cores could not tell. | Nothing. |
| `_keeping_reports_back` takes `STARVE`. | `485e610` | Too wide. J200's reason holds only for what was yet to be sealed. But a starved receiver counts like a hanging disk of its host. With one starved from 5 s, a blink of the collectors at 8 s and a plain kill at 20.5 s, segments 3 to 31 may be unreported, though the host had synced up to 17. A parent's starved receivers also let its much later death leave a doubt. | The starving of receivers counts from `SEALING_S` before the kill. That leaves 18 to 31, and no such doubt. |
| `_may_be_partly_away` takes any `STARVE` that touches a cut. | `485e610` | Too wide. Starving for the first 0.2 s of a cut of 25 s allows doubt in all 26 segments. It also takes starved receivers, which do not keep the host from listening. Its other two clauses are tied to the segment, and agree with the manual. | Only a starved host counts, within `MENDING_S` of the segment's passage. That leaves 5 segments there, 10 in the middle of a cut, and none for receivers. |

At `4ffd2c2`, B223 and B225 each passed 8 runs of 8 on two cores, and 10 of 10 with a busy loop on those cores. B200 passed its one run.
B225's last absent segment was 46 to 49. One of its runs passed with the verdict `broken`, which the case has never judged, and whose cause
was not looked into. Both cases had been eased after a starved host failed one of them without its trigger, and a slow enough machine may do so again.

Neither allowance excuses anything by `STARVE` in CI: its two schedules with that fault have no kill or cut, and random schedules never draw it.
Those two, `overload` and `starved_host`, passed once each after the narrowing. So it was tried on made-up faults alone, in two new tests of
`test_judge.py` that fail without it.

One allowance is still wide. `_plain_cut` stops demanding absence throughout a cut if the host was starved at any moment of it. Unless another host
was fed and could bear witness, all 26 segments of such a cut may then be in doubt.

## The changes since `bcdc1d6`

A checker who is a model and wrote none of them read each change to an existing test or script of CI from `bcdc1d6` to `4ffd2c2`.
All judgements are by reading.

| Test and change | Commits | Judgement and reason | Done |
|---|---|---|---|
| The fuzzer of reports drops format 1's evidence before it compares (J360). | `e9d69fa` | Rightly changed. It demanded that a format be written which the product only reads. That evidence is still parsed under the sanitizers, and every other field and format is still compared. | Nothing. |
| `.ci/fuzz` has seed 1, for a new seed each time. | `e9d69fa` | Weaker over many runs, which now try much the same inputs. One run is as strict. A limit in seconds still lets a faster machine reach new inputs. | Left, so that a commit's result depends less on luck. `.ci/fuzz SECONDS 0` explores, and CI never runs that. |
| `.ci/sanitize` passes an empty log, and one line of LeakSanitizer (J361). | `e9d69fa` | Rightly changed. The line must match whole, and any other line of any log fails. The stage would now pass a log that `grep` cannot read, or one whose writer was killed before its first byte. | Nothing. |
| J102 also takes `missed` as proof that the link did not keep up. | `ef62974` | Slightly weaker in its precondition. A host that is short of CPU can have `missed` on a link that kept up, and the case would then pass without its trigger. The link's rate, the stream, the pause and the demand are the same. | Left. The old form could not tell in 2 of its author's 60 runs under load. The next row's test guards the fix without a clock. |
| `Excuses.AFeedThatTrickles…` demands the whole way, for half. | `ef62974` | Stricter. The first 300 trials are drawn as before, and 300 more have absences of up to 6 s. | Nothing. |
| J211 and J213 share their delay line. | `cff1737` | As strict. The commands, their order, the delays and the demands are the same. | Nothing. |
| J213 and J321 fail on unreported outcomes. | `4ffd2c2` | Stricter. Both are open, so CI expects them to fail. | Nothing. |
| `Sizing.RestartsTakeLongerOnFewerCores…` compares 4 cores with 2, and 1 with a half, for 2 with 1 (J261). | `a6e291c` | Rightly changed, with the product, whose old halving was refuted by measurement. Its check of the set-up time moved to 4 and 2 cores too. No tolerance moved, and a new test holds 1 core exactly to 2. | Nothing. |
| `Traces.EveryEmptyCellOfAGrid…` expects empty cells around all flags to be refused, for counted as lost (B342). | `1b3cd60` | Read later, by another who did not write it. Rightly changed: those cells may be padding. The inner ones are checked as before. | Nothing. |

## The schedule of `claim-from-silence`

A checker who is a model, and did not write `bd983b5` ([M1](../bugs/M1-planted-claim-was-harmless.md)), read the hosts' batches in three of its author's trials.

| Question | Finding |
|---|---|
| Is the diagnosis right? | Yes. Under the old schedule no batch has an excuse. Both struck hosts are only `partly_away`, in segments 5 to 7, so the patched condition was false either way. |
| Did the judge miss anything? | No. That trial has no absence, and its 4,575 changed outcomes are `off_air`, as they should be. |
| Is the bug real again? | Yes. Under the new schedule one host claims a pause and the other a cut, in segments 6 and 7. The product denies all four claims. The patch grants 480 outcomes as `paused`, and the judge objects to exactly 480. |
| Is it as strict? | Yes. The patch, the rule and the old schedule are unchanged, and the new one has the same demands. |

The trial exposes only the pause. The patch still denies the cut, since dead towers heard no collector. And nothing but the planted bug shows that the new
schedule makes claims at all. The manual's table still named the old schedule, and is corrected.

## The changes since `bd983b5`

The checker is a model, and wrote none of these changes. It read them up to `17d4e1f`. It ran no trial, case or mutation, and no CI.
A judgement is by reading unless its row names an experiment. The mends were read, and not run.

### The witness of stalls

| Question | Answer |
|---|---|
| Is the judge as before, with no stall? | Yes. On made-up timelines with the faults of 81 schedules, less those aimed at the store's leader, no phone's excuses changed and none counted as stalled. |
| Can a stall excuse a false layer, a second plan, a late decode or a lost report? | No. The rules for one plan and for reports never see a stall, and it adds no leave to be unreported. It makes the rules for deadlines and lost air stricter. A layer above the simulation's is decoded again. |
| Can overload trip it? | Not in one try. At idle priority beside 60 loops on 2 cores, for 8 s and with no core outside, it found no stall. A stop of 0.3 s read as 0.296 s. Shortage of memory was not tried. |
| Does it excuse only what a pause would? | In the allowances for outcomes, yes. The next table has the exceptions. |

| Beyond a pause | Done |
|---|---|
| On a made-up history with one stall of 40 ms, every phone could be `feed`, `off_air` or `missed` in four segments. The run was `broken`, and a schedule that expects `kept` passed. | Stalls that the lead covers no longer hide `feed` or `off_air` from a schedule. `missed` is left, since a stall takes decoding time. |
| `failed` is allowed where a stall can have cost slots and some group has corruption. The reason is sound, but a logged pause allows no such thing. Nothing bounds the number of phones, or asks whether their own group has corruption. | Left. Only `corruption` has any, in every group, and `failed` claims no higher layer. |
| Where a stall overlaps a fault, its misses count for `must_see`. A stall alone can also give an expected `broken`. Made-up histories showed both. | Left. Such a trial may pass although its fault did not bite. |

### The scheduler, and the move of the cases

All 429 cases have a test after the move. None relies on being a script's global scope. Exit statuses reach CTest, and the expression for skips
cannot match a failure. By a listing of the tests, AddressSanitizer runs the same 27 cases of the audit.
Open bugs are held more strictly: one that could not tell now fails, and so does one that passes without real time.

| What got weaker | Done |
|---|---|
| 33 long tests of the planner no longer run on aarch64, among them `Peaks/Match`, `Budget/Example` and `Budget/AgainstPlainSearch`. | Left, for time. Plans are still compared with those of x86-64. |
| `simulate` and `sweep` take their threads from their cores. 104 cases have one core for two, and so one thread. | Restored. |
| The tests of commands have two cores for the whole machine. | Left. They first had one. |
| A trial has three cores of its own, for a share of all. | Left. It can fail sooner, and no limit moved. |
| `overload` and `starved_host` no longer ran alone. | Restored, on six cores. |
| `receiver-abreast` did not run under sanitizers, nor `core-is-pure` on aarch64. | Restored. |
| M401 and the installed copy's rehearsal would not have counted as real time. | Both do. |

### Changed tests

| Test and change | Judgement and reason |
|---|---|
| W2 watches the search's process, and times nothing. | Weaker. `simulate` has lost its limits of 25 plans' CPU time and 8 GB. Stricter on the search's own limit. The 8 GB were then restored. |
| The fixtures `Towers`, `Collectors` and `Feed` use `TestClock`. | A little weaker. It drops all beyond 20 ms of any gap between readings, and unlike the witness cannot tell a stall from overload of its cores. |
| `Corner.GetsAnswersThatMakeSense` takes an empty `worst_success` for 1. | Weaker. It should be empty only where no group has a target, which it now asserts. |
| Five tests of `Sizing` have new figures. | They follow the model, so only it vouches for them. Two tolerances fell from 1,000 to 1. One input was eased, from 150 to 140 µs. |
| J257, and the `Traces` tests of thinned rows and of totals, demand a refusal for a value. | As exact, but of less: files that were read, or should have been, are refused. J257's argument holds. |
| Two `Traces` tests of turns demand a value for a refusal. `PollsMayBeMissedInAQuietSpell` has 40,000 packets for 36,000. | Rightly changed, with the product, and exact. |
| F4 counts instructions. | As strict. Its first new limit failed and was replaced, but the present two still tell a search from a linear read. |
| N1, N7, F10, the settings' test and two fuzz seeds have periods that divide the segment. | Rightly changed. Their author found that the three cases still fail on 0.4.0, N1 by a smaller margin. |
| O37, J208, R14 and O61 set their faults up otherwise. | As strict. The checks are the same, and R14 judges both its runs. |
| Four tests of `test_run.py`, one of a hanging disk, one of `GapWatch` and one of `Towers` wait for an event or move the clock. | As strict. No assertion was dropped. |
| The judge's links know zones. | As strict. Of the 81 schedules above, only the two new ones get other excuses. |
| `History` has two towers and zones. A test of `ClockEstimate` went with its rule. | Rightly changed. The older properties and B228 are unchanged. |
| `AZonesCutExcusesNoMissOfAHostOutsideIt` was narrowed after it failed. | It had found a bug, which is now the open M403, with the wider test as its case. |
| Stored runs expect no share for a target of 0. A control of `Fit` takes the trace's mean. The planted bugs each name a unit test. | As strict. All 24 bugs keep their schedule and objection. |

### Proofs that a bug cannot be fixed

| Bug | Judgement |
|---|---|
| J211 | It holds if every clock of the host freezes. It should say that A's further delay also strikes what is on its way at t. |
| J212 | It holds where every process of the node is killed at once, so no design cures the whole bug. Where one could survive, a cure exists, and was left out by choice. |
| J258, J347, K15, M106 | Each shows two truths with one file, so no reader can always give the right value. But a refusal is possible, and counts as the fix of J257, which is as ambiguous. To read on is a choice. J347's proof does not cover its refusal of running totals. |
| K7, P9 | They hold within the premises that they state. Each names narrower cures that were not built. |

## The changes since `1033be44`, and four before it

This is a model's reading. It wrote none of the changes, and ran nothing.

| Test and change | Commits | Judgement and reason |
|---|---|---|
| V172 shares its body with V355. | `f559ae19` | As strict. The towers still pause for 0.8 s, and the added `SIGCONT`s go to processes that run. |
| V162 and S321 skip only if the machine cannot carry the run or restart its receivers. | `f9d0d578`, `25cb377e` | Stricter, as any failure to air was skipped. V162 waits 120 s for air time, where it skipped after 60 s. |
| T306's control waits on the members' own lines. | `b071a8d8` | As strict. The case itself is unchanged. |
| V261 also forbids the advice of longer segments. V268 is no longer expected to fail. | `19792c97` | Stricter. |
| V313 is no longer expected to fail. The fetch from upgraded nodes also checks the format. | `ab6e7c8a` | Stricter. |
| V181 and V282 share their steps with new cases. | `c844deac` | As strict. Faults, limits and checks are the same, and V181 now needs some rows `down`. |
| `HostRunTest` has two more handlers. | `f559ae19` | As strict. Their defaults keep the older tests on their old path. |
| V163 demands that `stop` names the run, that `run` ends and that no slot airs. | `8844da65`, `1268a4be` | Stricter than at first. A collector is now left out, to hold `run` before air time. The count of slots is soft: it is read at once, and a tower that does not answer counts as 0. |
| V64 allows doubt in segments 5 to 12, and demands `gone` in 3, 4, 13 and 14. | `344c6040`, `1268a4be` | Rightly weaker than at first, when it allowed none: the argument of its bug's file holds. That covers only 6 to 11, so 5 and 12 are slack for timing. The bug itself, in 1 to 4, still fails it. |
| V203 shares its body with V252. | `e75c2ec1` | As strict. Its steps are the same. |
| In `test_kept_runs.py`, a host dies and loses its disk, so that the run is owed. | `c30fc85f` | As strict. The old set-up relied on V182, and every assertion stays. |
