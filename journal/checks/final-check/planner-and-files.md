# The promises of the planner, the files, the library and the pages

Part of [the last check of 0.5](../final-check-0.5.md). Later fixes were not put through it again. Rows such as B6 and D29 are those of
[the list of promises](promises.md). The italics that end a broken row say what became of its bug.

Checked at commit bcdc1d6a by an independent tester, who is a model, in half an hour on three cores of a busy machine.

## Method

All checks use the unchanged program and library, and scenarios and files that were made for them.

- 127 random scenarios had every kind of channel, and also modes, `air`, coverage, shared fades, own codes and varying sizes. Each was
  planned and then simulated at its `min_budget` for 200 segments. A figure counted as wrong if it lay more than half its interval's width
  outside that interval. Two more were too slow to plan, and were left out.
- 74 random traces of bursts were planned at budgets around the smallest, and 97 with varying sizes under both kinds of `protect`.
- About 130 readings of files with known contents, in the shapes that common tools save, were compared with the truth.
- A program on the library fed a decoder with shuffled, repeated, cut, flipped and foreign datagrams.
- Two pages were opened in Chromium. The examples of the README and of these pages of the manual were run as written.

"Held" covers only what the line names. Each bug has a script, which was also run on release 0.4.0.

## Promises

| # | Result | Evidence |
|---|---|---|
| B1 | held, in the library and an example | Every decoded layer equalled its source. `real-video/run.sh` compares each dump with its file. No faults were struck. |
| B2 | held, in simulation | With `corrupt = 0.01` and 10 packets, 9.65% were `failed`; the formula gives 9.56%. |
| B14 | held | At `min_budget`, no run of the 127 with a risk under 2% was broken. |
| D41 | held on models; **broken** on traces | The worst seats kept their bounds, and a smaller budget gave status 3. On traces, budgets that are proven enough are refused too (N40, N41). *Still open.* |
| D42 | held, but see N41 | No `exact` mean or `bound` was refuted in the 127. One `exact` 99.730% measured 99.740% over 150 seeds, and a risk of 0.9% broke 0 of them. Small risks were not tested. |
| D43 | held | One export from three kernels, at 1, 2 and 3 threads. Only one kind of CPU. |
| D44 | held | Two shed segments were announced, and all 1,000 phones missed both. |
| D45 | held | About 280 offers of `would_fit` were applied, and none was refused. The advice kept 37 broken runs; 7 of those stated a risk. Two more need the planner told the truth, as the page says. |
| D46 | held | Mean loss and mean burst of six models were within 4% of their formulas. |
| D47 | **broken** | L70 to L74 and L76 to L79. The page's five things that a file cannot tell have become twelve. *Fixed since: [L70](../../bugs/L70-where-takes-losses-away.md), [L71](../../bugs/L71-rows-out-of-order.md), [L76](../../bugs/L76-row-names-and-cut-sizes.md), [L78](../../bugs/L78-empty-cells-vanish.md), [L79](../../bugs/L79-loss-marker-passes.md) and part of [L73](../../bugs/L73-times-against-the-interval.md). The rest are open.* |
| D48 | held | 11 bad values and 9 past a limit gave status 2 and named the key. |
| D49 | held for 0 to 3 | Each was provoked, with `--json`. Status 4 was not. |
| D51 | held | A second `simulate` gave status 2, and the first run could still be read. |
| D52 | held, in simulation | 37 replays equalled the export. One phone of a struck run did too. |
| D53 | held | 7 scenarios of 40 segments: true bytes, once, in order, and as many layers as `layers_sent`. "As soon as possible" was not checked. |
| D54 | held, but memory was not checked | Flipped, cut and foreign datagrams changed no layer, and did not move the window. |
| D55 | held | The page opened from a file with no error. Its shares, counts and intervals equalled the verdict's. |
| D66 | held, in part | The interval held the exact mean in 150 seeds of 150. `predicted` fitted the 127. Stalls and switches equalled a recount. The times were not checked. |
| D67 | held, in part | The export is ordered, equals the verdict, and guards `=1+1`. Damage and memory were not checked. |
| D68 | held | Shed segments fell 2, 2, 2, 1, 1, 0 from 68 to 190 slots. At `peak_budget` the worst segment lost 9 of 1,000 worst phones, where 5 are allowed on average. The default's `min_budget` equalled it. |
| D69 | held | 21 of the 127 had `protect = "group"`. It never needed more than the default in 97 pairs. At `min_budget_at_promise` the worst seats had 99.2%. A risk of 1e-4 is too small to test. |
| D70 | **broken** | On traces with no period, budgets above `min_budget` are refused in 5 of 60 (N40), and it can be five times too large (N41). Seeds, crowds and faster codes changed nothing in one scenario. The least over modes was not checked. *Still open.* |
| D71 | held | At 68 headrooms the share was at `promise`. At `video_headroom`, planned anew, it was 99.4%, and 98.7% at 5% more. The rates equalled the packets' sum. `cheaper_decoding` was not checked. |
| D72 | held | From 40 to 180 slots the bitrate rose, but for one fall of 8% where the plan turns to both targets. Three rivals equalled scenarios of their own. |
| D73 | held | Over 30 columns of 4 points equalled `plan` and `simulate`. An invalid point gave status 2 and no table. Frozen points shared a plan, with a `belief`. `--threads` was not varied. |
| D74 | **broken** | The model asks for less than the replay in 33 of 55 fits with no warning (L75). Counts at a changing rate are replayed too mildly (L72). The recipes were not checked, since their tools were not installed. *Still open.* |
| D75 | held, in part | Nine limits were taken, and one more refused. `--phones` was exact. A phone kept its losses when an event was added. The limits on files were not tried. |
| D76 | held, in part | Other code parsed 260 datagrams: fields, both checksums and source packets agreed. `simulate` refuses an unknown kernel, and `plan` ignores it. Repair packets were not decoded by other code. |
| D77 | held, in part | Two senders, one with `kShed`, gave the same bytes. Five exceptions came as listed, and each datagram counted once. Sizes that were not foreseen kept `plan_for` for the base or threw. The multicast example wrote a whole file or none. aarch64, 0.3.0 and a tower's bytes were not checked. |
| D78 | held, in part | The report named both groups, why, and advice that worked. Markup in names stayed text. Nothing was clipped at 360 pixels; dark mode, print, SVG and CSV worked. The live data showed a kill within a second, only on loopback. The live page was not opened in a browser. |
| D79 | held for the commands | The README's "Four jobs", five sweep scripts, and the examples of planning, results, sweeps and coding ended as they should. Installing and packaging were not checked. |
| D80 | held for budgets | 1,022, 964 and 1,424, and every budget of nine rows of the planner's table, were as quoted. So were football's 2,605 and 1,389, `fit`'s lines in `venue.toml`, and the advice for half-time (2,030). Eight modes, 300 spots, speeds and the judge were not checked. |

## Limits

None of the limits in the last table of the list of promises concerns this part. These are new or changed since 611951c.

| Limit | Result | Evidence |
|---|---|---|
| `fit`'s model asks for "about as much" as the replay, or more | **Weaker, and broken** (L75) | 11 slots against 14. Release 0.4.0 kept the old wording in 33 of 33. *The manual has its old promise again, and the bug is open.* |
| A stretch that `where` leaves out is fine | **Hides a loss** (L70) | 448 losses read as 0, also with `skips`. *Fixed since.* |
| A flag passes if headed as a marker or retry | **Hides a loss** (L79) | `retry_failed` reads as no loss. Release 0.4.0 refused it. *Fixed since.* |
| Beside hours and minutes, only most of a minute shows | **Hides a loss** (L77) | 40 s vanish; 55 s are refused. It is no known issue. *Open, and now listed under [J255](../../bugs/J255-scattered-rows-pass.md).* |
| Rows follow `interval_ms` whatever the times say (removed) | **Still so** (L73) | 15 s read as 3 s, with no note. *This case is refused now. Two other kinds are open.* |
| Counts: a quiet row is filled up to the mean before it | **Hides a loss** (L72) | 3 s read as 1 s. *Still open.* |
| Empty rows are refused at three in a row | **Broken at a file's end** (L78) | 500 pass. *Fixed since.* |
| Scattered missing rows under 1% beside a coarse time | Hides a loss; known (J255) | 0.8% read as none. |
| Rows in bursts: only long gaps show | Hides a loss; known (J255, J256, J257) | 2% read as none. The known cases still fail. |
| Heavy jitter lets doubled or missing rows pass | Known (J255) | Its case still fails. A file of ours that lacked 1.5% was refused. |
| Whole seconds at a varying rate hide under 2 s | Did not show | An outage of 1.5 s was refused. |
| A late poll may look like an outage | Wrong answer; known (J258) | Its case still fails. |
| An outage up to 32 packets short of a turn | Known (J259) | Refused without `sent`; 20 packets too long with it. |
| Times such as `346` and `446` | Known (J256) | Its case still fails. A file of ours was read rightly. |
| A restart up to 3,000 ahead, unless `sent` is given | Known (K15) | 2,000 false losses; refused with `sent`. |
| Without `sent` or times, whole turns are hidden | True; the file cannot tell | Right with `sent`. |
| A bare list of one outage's packets, or of frames | True; the file cannot tell | Read as no loss. |
| No column shows a row that was never written | True; the file cannot tell | The outage vanishes. |
| Two rows of sizes with times | True; the file cannot tell | A fourth layer appears. |
| Each phone draws its spot, where they were "dealt evenly" | Not checked | The plan is for the worst spot either way. |
| In a run shorter than the trace, the mean may stand for the worst offset | **Causes false refusals** (N40, N41) | A better plan loses the allowance. With a `bound` of 99.62%, one phone had 297 of 300. *Still open.* |
| `shed_peaks` holds only for a group present for half the run | Opt-in, and announced | The worst phones had 99.52%, so 99.05% over the worst half. The default shed nothing. |
| `--best-effort` sheds peaks first | Held | A refused budget then gave `kept`, with one segment shed. |
| `video_headroom` is for this plan's prices | True, and `plan` says so | A scenario of that size was refused. |
| `protect = "group"` can need a few percent more on traces | Did not show | 0 of 97. It contradicts the page on scenarios, which says "never", and B44 is fixed. |
| Alternating losses are covered by a margin | Held | Seven losses within the range had 99.89% or more. |
| A trace under shared fades is planned cautiously | Held | 99.77% or more on four seeds. A `plan_for` of 0.99995 took 46 slots for 33. |
| A worst phone is `sampled` where XOR rows meet an unplanned trace | True | The mark appeared with `--freeze`. |
| Bounds of about 99.8% with XOR rows; layers that stay dense | Safe side | Kestrel Arena has 99.79% and measured 100%. |
| Covers for over 64 sizes | Held | See D68, with 1,000 segments. |
| Slots beyond 4,096 stay idle | True | 4,096 of 20,000 were sent. |
| The library sends what a tower "plans", where it said "sends" | Weaker wording | The packet counts equalled `plan`'s. The bytes were not compared with a tower's. |
| A layer of over 10,000 packets is never sent | Not checked | |
| A sweep refuses an option without effect | Held | Status 2, naming both. |
| The page may give up its advice | Not provoked | `advise` gave the manual's options. |
| Slow plans, and a third of the phones per core | Not checked | The machine was busy. The nine rows took up to 35 s of CPU each. |
