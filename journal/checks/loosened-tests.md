# Tests that were said to be loosened

A model checked these changes, and wrote none of them. It read the history and the journal's reasons, and ran nothing. So each expectation below is a forecast, and each state is that of `f1b50bc7`.
[Earlier changes](checked-tests.md) have their own page.

A fault test's limits, timing, workload and seed may not be changed to make it pass, and a wrong test is replaced with one as strict. Other tests are held to the same rule here.

## What has been done since

| Test | Now |
|---|---|
| The bitrate | Restored in c3321bee. One figure of an old plan is 3,311 kbit/s, for 3,312. A layer of Kestrel Arena is dense again near its smallest budget. |
| The law's grid, the quiet storms, the dealer's 72% and KA10 with stand-ins | Restored in 8972b22b, and they pass. Only the plain build checks the law from 180 sources on. |
| T810 | Its old form is the open bug [N701](../bugs/N701-an-events-span-costs-the-whole-run.md). |
| [The matches](../patches/restore-matches-stand-ins.patch), [Y17 and Z600](../patches/restore-Y17-Z600.patch), [V101](../patches/restore-V101.patch), [a harsher strike](../patches/restore-harsh-strike.patch) | **Not restored.** These patches have not been run. |

## Weaker, and to be restored

| Test and change | Evidence | To do, and what we expect |
|---|---|---|
| A faster code may cost 0.5% of the bitrate, for 0.25%. `Planner.FasterCodes…` and two `CodeChoice` tests follow, and the test of unused margin asks the default code for 3,305 kbit/s, for 3,312 (`673c98f4`). | The limit was a promise, and was eased for speed, not for a fix. The changelog says so, but the manual now states no limit. `CodeChoice` takes its limit from the product. The demands on saved work rose, from 25 and 4 times to 40 and 8. | Restore the figures. They fail: [the plans](../decisions/grades.md) lose up to 0.36%, and one has 3,307 kbit/s. Then lower `kCodeTolerance`, which may not leave those savings. |
| T810 forces `packet_slots = 1` in both its runs, with the fixes of certificates on carriers, which came after `f1b50bc7`. | It was changed because the run with no event now finds a better bearer, in longer packets. So by default a brief event again costs bitrate all through the run. That is the bug itself, and the manual still promises otherwise. | Restore it. It fails, so fix the planner or open the bug again. |
| `Rule.KeepsTheProvenBoundWithinTheLaw` has a smaller grid (`673c98f4`). | It went up to 200,000 packets for every K. It now stops at 8 K from 100 sources on, and at 1.3 K from 3,000. Most steps are coarser, and from 700 on it tries one grade of four. The rule still serves up to 200,000. Certificates rest on this sample, and [the searches](../decisions/dealt-rows.md#the-rule) were thinnest there too. We found no reason given. | Restore the range and the steps. It probably passes, in several times as long. |
| The storms of `StandIns` have a load of 75%, for 80% (before `38add050`, so known only from [the journal](../decisions/stand-ins.md)). | Noisy timings left a few seeds without room, and the promise needs room. That is a reason for the 40 noisy storms, but not for the 40 quiet ones. | Give the quiet ones 80%. They should pass. |
| Z600 lost its drift (`e8f31154`). | The old scenario had stopped showing the bug, so a new one was right. But [the list of fixes](../fixes-by-release.md) still claims the fix under drift, and the case no longer tries it. | Add the new form with the old seats and drift. Its result is unknown, and its precondition may not hold. |
| Y17 forces `packet_slots = 1` (`3d9af3af`). | Its reference is for one subframe. But a packet is heard no more often than one of its subframes, so the same demand holds for the default span. | Add that form. It should pass. |
| KA10 has `--stand-ins=never` (`26f098f8`). | That keeps its load, and keeps the other host from hiding a miss. So it should stay, but nothing tries this fault with the default. | Add that form. It should pass, with about half of the crowd. |
| The long matches switch stand-ins off. | Since `673c98f4` the recount knows guests, and `whole` has them, with stricter demands. It [passed once](../measurements/whole-match-0.8.md), at `e09af1e2`. `small`, `medium`, `full` and `many` have none, and CI plays only `small`. The lab's hosts share cores, so its matches need `always` to do what separate machines do by default. | Give each size a form with stand-ins, and CI the small one. Its result is unknown. `whole` has not run on today's code. |

## Weaker, with a sound reason

| Test and change | Reason | What is lacking |
|---|---|---|
| V14 demands "not `kept`" for "not `down`" (`10876448`). | A power cut leaves the same bytes, and must be `down`. The promise of 70% for 75% makes it harder: the false share is 72.7%. It also checks a later copy. | Nothing |
| V101 gets half of the crowd from `--fit`. | Its text and fault are the same, and it plays what the product advises. [The allowance](../decisions/spare-room.md) was chosen partly for this case, but from a measured slowdown. | The crowd is now 21% of the room, and nothing shows that the fault still bites. It should demand that somebody stood in. |
| The dealer fills 72% of the room, for 80% (`673c98f4`). | It is the [recorded cost](../decisions/trusting-a-reading.md) of keeping the limit of two segments. The 80% was a goal, and no promise. | The test multiplies by the product's `trust`, and would follow it further down. It should say 0.72. |
| The gauge may take 6 s to believe a gain, for 1 s (`673c98f4`). | Real readings jump between two values, and a new test replays them. A halved core must still show in 1 s. | A slowdown of under a quarter takes seconds too, and one test allows it 10. |
| A case's trial is no longer killed after 85 s, nor judged (`673c98f4`). | No promise states that time, and no case read the findings. A hang still fails after 900 s. | Nothing |
| The stand-ins' simulation allows 12 s to settle, for 7. | The 7 was a guess, and two probations of 5 s can follow each other. The limit on outages did not move. | Nothing |
| Three schedules that lose a disk promise 90%, and strike 0.6 s into a second. | They were new. Two segments in doubt are allowed, and would leave 94%. A third is forbidden by itself. | The strike is a kind one. A harsher one [ran once](stand-ins-and-verdict.md), and no schedule has it. |
| The judge has `STOPPED_EARLY`, and demands a miss only if a pause also covers the opening (`daa50478`). | A phone can rightly have decoded early. The doubt is held to one cohort of each receiver, as the manual says. | The excuse should go if that cohort is ever played again. |
| With stand-ins, the judge accepts doubt where it accepted unreported (`39f15e4e`). | Both are misses, and the limit on outages bounds them. The false `kept` was [KB2](../bugs/KB2-wiped-hosts-reports-pass-for-doubt.md), which has its own test. | The judge would not notice its return. |
| The judge lets a dead host have outcomes if its preview counts. It believes the export on whether a suspect batch's guests count, or a zone's claim (`673c98f4`). | A batch does not hold that ruling. It needs a logged fault that allows an absence. | Under such a fault, dropping all of a batch's guests would pass. |
| `Sizing.NamesACrowdThatFits…` rounds down to an even crowd. Tests of the shuffled code begin at 20 sources for 16, and two small layers have 270 packets for 260 and 262 (`673c98f4`). | Hosts have whole phones. The code's rule changed, and below 20 a layer is dense. | Nothing |
| Eleven tests and the schedules with fitted crowds have the machine to themselves (`32a35db5`). | Other tests were no part of their faults. No limit moved. | Nothing |
| Five cases ask `status` for its obstacles, and not for `ready` (`476ce003`). | `ready` was wrong while a run had the air. | While there is a run and no other obstacle, `status_of` ignores the exit status. |
| `Cutting.BeginsAtAKeyFrame` allows a passing complaint, and `Fitting` lost its check of `first_dropped` (`de27dab2`). | The pictures left out are now counted exactly. That field is gone, and what is sent is still checked. | Nothing |
| Two tests of the open profile accept flat fading or TDL-A30 as the dearest (after `f1b50bc7`). | By their author's reference, both lose 5.0%. The other demands stay. | Nothing |
| The helpers of `Traces` and `Recordings` print only a lost packet as lost (after `f1b50bc7`). | A fate can now be a delay. | They print a delayed packet as a prompt one, so those tests cannot see a false delay. |

## As strict, or stricter

| Test and change | Reason |
|---|---|
| B100 prepares its ledgers before the outage. | The records, strikes and limits are the same. The rebuild begins a little sooner, and as before, nothing checks that it still runs at the crashes. |
| The stand-ins' mishaps (`673c98f4`, `14e03db8`) | Two moved to a stricter class, and seven are new. |
| V110 has 2.85 dB, and T814 a new reference. V231 has a limit on both sides. | The old references were too coarse. The limits of the first two are the same, and V110 still needs a link that breaks the promise. |
| `wide_cell` forces `packet_slots = 1`. | T921 and V115 are about the limit on packets, which that keeps in reach. |
| The planted bug `late-cohort-called-unplayed` (`f9df4fef`) | The old patch often planted nothing. The schedule and the rule are the same. The new bug is coarser, but is the one that its title names. |
| `RealRanks` goes by the proven bound, and `modes.toml` has bursts. | The bound lies below the law. Without bursts, rival towers would propose equal plans. |
| The judge's new order of reports (`fdb0f75d`), and previews that compete with later reports | Both follow the product, and are still exact. `PREVIEWED` now counts any stored preview, but only a silent host's are stored. |
| `need_within` replaces `need` (`32a35db5`). | Each limit is the same by arithmetic. |
| `Receiver.APhoneIsPlayedAgain…` sleeps through its rests, and `ReplaysTest` stops a round by an exception. | There are still 20 failed tries. The demands are the same. |
| Formats, pinned digests, NR's block sizes, `PacketSpan` and `PlayersOutput` | They follow the product, and stay exact or became so. |

The tests of `video.chunk_ms` went with that feature (`8b45eaae`), and the judge's rule for layers is again as it was before it.
