# The pages

## One file

A report gets mailed around, so it must open with no network. CMake puts the charting library and
`web/` into the program. There is no bundler: the scripts are plain files, typed in JSDoc. Names reach
the page as JSON and become text nodes. No script sets HTML.

## From canvases to SVG

0.2.0 drew with Chart.js 3.9. Long names were cut off, 20 groups or 16 layers were unreadable, dark
mode and printing broke the charts, and a sweep's plot could not be saved as SVG. Most of that
has one cause: a canvas holds pixels, in the colours and at the size of the moment when it was drawn.

| Option | For | Against |
|---|---|---|
| Keep Chart.js, and redraw on each change | No rewrite | No SVG, so export needs a second renderer. Its legends do not wrap |
| Vega 5, in Debian | Axes, legends and SVG export come with it | 5.4 MB installed, and a language of its own for half a dozen kinds of chart |
| **D3 5, in Debian** | SVG whose colours are CSS variables | Axes and legends are ours: `web/chart/` is about 400 lines |

Only the last was built. D3 gives scales, ticks, symbols, line paths and colour spaces. Its file has
258 kB against Chart.js's 200 kB, and a small report grew from 260 kB to 360 kB.

A change of theme now needs no script. A chart is drawn at the width that it has, so that its text
keeps its size. Browsers lay out for paper after the last script has run, so at `beforeprint` the page
takes a width of 700 px and draws again. A saved SVG has each computed colour written into it, from
the light theme, because other programs cannot be trusted with CSS variables. `rsvg-convert` draws it
as Chromium does, and Firefox draws the report as Chromium does.

## What looking at it changed

- **Shares on an axis of nines.** All that matters lies between 99% and 100%.
- **Layers over time was a blue rectangle**, since 99.5% of Kestrel Arena has every layer. The top
  layer lies at the bottom, and the axis begins just below the worst segment.
- **Twenty lines of misses cannot be told apart.** Each group has a strip with its whole name above it.
- **Sixteen layers on one ramp of hues were nine shades of green.** Past six layers the lightness
  alternates, and a band carries its number where there is room.
- **The schedule as one stack of layers was noise** with more than four of them. It is now one band
  that says whose the slots are, which shows a block's head, middle and tail, and a named row for each
  layer. A last part of two slots had made a spike that flattened two rows, so leftovers join the part
  before them.
- **Two rivals with equal figures showed as one line.** The lower is now drawn wider. That alone hid a
  dashed line of the same colour on top of it, so it is paler too.
- **A grid of 100 by 100 points drew 200 lines.** The page now opens with keys held until at most 16
  settings are left.
- **"Every group got the promised quality less than 99% of the time"** was one word from the headline
  of a kept run. It now says "fell short".
- **A hundred faults hid the chart** behind their labels. If they do not fit in four rows they are only
  marks, and the tooltip names them.
- **A table that scrolls sideways hides its main number** on a phone. Each row becomes a block of
  labelled values instead.

## Who is to blame

0.2.0 listed causes for the whole crowd, and drew the faults beside the misses, which invited the
reader to blame whichever was nearest. The first screen now starts from each short group's misses by
cause, and names a fault only if the verdict charged it with misses of that group.

An event is charged only with the radio misses beyond the usual. The share outside events alone would
not do as the usual: silent towers at another time inflate it, and an event that covers the run leaves
none. So it is the larger of the planner's prediction and that share without the machines' misses.

0.3.0 still had one finding for all troubles of the machines. It took its heading from the largest, and
listed every fault that had cost the group anything, so a dead host stood under "No tower was sending". A
fault's cost now keeps each group's misses by cause, and each cause is a finding with its own faults.

The advice has [its own page](advice.md).

## A live page that is silent about silence

In 0.3.0 a host that was dead for 14 s had cost "Nothing so far" all that time. Its outcomes are `down`
only once its next incarnation says so. Until then they are unreported, which was charged only to a fault
that outlasts the run. While a run lasts, any fault of the host may now be charged with them.

That shows nothing when the only host is dead, since no segment comes in. We thought of giving the page the
run's clock, but the log is enough: a host that has reported nothing since a fault struck it is not
reporting, and the operator logs every node that it loses. A fault later than the last segment reads "not
known yet". The log is read at each poll, apart from the judgement, which on a long run is reused for minutes.

Each update replaced the page, and so the focus and the tooltip. Patching the old nodes would keep them,
but a chart's listeners hold the old figures, so it was not built. The page finds an element's successor
by its card, kind and words. Two things also hid the tooltip or kept it too long: redrawing scrolls the page
there and back, and a new element under a still pointer may never hear it leave.

## Many faults

Each of n faults in one outage listed the other n - 1. Now each names 20, and says whether there are more.
An exact count would need each fault's union of partners, which is the square again. `report` on a stored
run of 24 phones, with cuts of one host that begin within 4 s and last up to 5 s:

| Faults | 0.3.0 | Now |
|---|---|---|
| 1,000 | 0.20 s, 70 MB, a page of 4.1 MB | 0.05 s, 23 MB, 0.7 MB |
| 10,000 | 21 s, 4.9 GB, 439 MB | 0.35 s, 78 MB, 3.6 MB |

## Sweeps

`feasible` is the planner's belief under `--assume-independent`, and as much under `--freeze` or with events.
Its meaning stays, for scripts, and the sweep says in one sentence what the planner was not told. A zero on a
logarithmic axis has its own line below the scale. Moving it to the lowest power of ten would make it a figure.

## The end of a live page

0.2.0 polled every 2 s, and its server closed as soon as the verdict was out. When both towers died
4 s before the end, the page's last figures were all green, and a refresh gave the browser's error page.

| Problem | Chosen | Not chosen |
|---|---|---|
| The last poll comes before the verdict | The server holds each poll for 1 s, and answers at once when the verdict is there. If anybody asked in the last 10 s, it stays for 3 s | Always staying, which costs every script 3 s |
| Browsers slow the timers of a hidden tab to one a minute | The held poll paces the page, which uses a timer only after a failure | |
| A refresh after `run` has exited | A service worker serves a kept copy when the network fails, and removes itself if another program answers on the port | A server process left behind. Going to `report.html`, which browsers forbid a page from HTTP |

Tried in Chromium on that case: in a tab behind another the page ended on `broken`, after SIGINT on
`incomplete`, and after SIGKILL on `no contact`. Each stayed so through a refresh.

## What a page costs

The whole `report` command at commit cf3acf0, in CPU seconds, on four cores of a busy machine:

| Run | CPU | Page |
|---|---|---|
| Kestrel Arena at 1,030 slots | 0.17 | 390 kB |
| 256 groups, 5,400 segments and 40 events | 0.57 | 4.2 MB, which Chromium opens in 0.4 s |
| 20 groups and 16 layers in too small a budget | 5.7 | |
| Kestrel Arena as 0.2.0 stored it, with sparse codes | 7.3, where 0.2.0 took 0.19 | |

The third plans the smallest budget, as [the advice](advice.md) now does several times over. The
fourth is the headroom and the curves: sparse rows have no formula for their rank, so each thread tries
random matrices. Taking the bound instead cost 0.5 s and moved that run's curves by at most 22 kbit/s,
but it lowered those of sparse binary codes by up to 8% of the bitrate, so it was not kept.

A sweep of 10,000 points makes a page of 7 MB, which opened in 0.9 s with all its lines drawn.

## The rules in detail, as of 0.6.0

### The report

The first screen gives the [verdict](../../docs/results.md#the-verdict), and what the phones outside `coverage` got. A `kept` is
amber, and says why, if over a tenth of the outcomes were absent, or if a fault or an event of the scenario was not tried in full.
With a [carrier](../../docs/scenario.md#the-carrier) or SINR, it also gives the MHz, and each layer's mode, FEC overhead and share of seats.

For a run that was not kept it also
says who fell short, why, and what would fix it. A group is listed under the cause of most of its
misses, and under any other cause that alone would break the promise. Misses in doubt never come first, and a group
that falls short only by them is listed as in doubt. Every miss in a segment that
sheds the group's target is charged to the plan, whatever the phone lost, and the plan is also named
if the group would have kept its promise without those:

| Cause | The fix that it names |
|---|---|
| The plan did not send the target layer | [The advice](advice.md#the-advice) |
| Loss: more than the plan had room for, more than the planner was told of, or bad luck | The same |
| An `[[event]]`, for the misses beyond the usual. Decodes that `corrupt` spoiled count with the losses | The same |
| Each [cause](../../docs/results.md#outcomes) that lies with the rehearsal's machines, with the faults that cost that group such misses | What to mend there |

| Card | Shows |
|---|---|
| Each group against its promise | The share, its interval and the prediction. On the axis, each further nine of 99.9% is one step |
| Through the run | Phones by layer, and each group's misses, in at most 600 steps. With over 24 groups, the lowest |
| What each fault cost | Its phones, hosts, segments and missed targets, the faults that share them, or that it cost nothing. Harm that no fault accounts for has its own row |
| What each event cost | Its phones and segments, and each group's share during it and outside events. An event after the run's end is called untried |
| What viewers saw | Stalls and switches, for the mean phone and the worst 1% |
| Need against the budget | Where sizes vary or a target was shed: the slots that each segment needs by itself, `min_budget` and `peak_budget`, and whose target the stored plans shed, and when |
| The plan | For the segment with the most source packets: each layer's bitrate, packets, code and mode, and when they are on air among the neighbouring segments' |
| Quality against SINR | The same as the next, for the groups with `sinr_db`, from below their worst seat to above their best |
| Quality against loss | Measured for each tenth of the eight lowest groups. With steady layer sizes and at most eight groups, also predicted up to 80% loss |
| What the plan would survive | Each group's [headroom](../../docs/model.md) over the run, and how much larger the video may get. Both leave events out |
| Counts, causes and phones | As in the [JSON](../../docs/json.md). A layer that was never sent is `not_sent`, and not `loss` |
| The machines | CPU time, restarts, and the slowest decode against the deadline |
| Terms | Every word that has a dotted line under it. Pointing at the word, or tapping it, explains it too |

Shares are cut off, never rounded up.

Needs, budgets and headroom come from the planner's hint in `run.json`, with no new search. The page
of a run that 0.3.0 or an earlier release stored has only what its plans tell: the shed targets, and the
headroom of one segment.

### The live page

It is the report of the segments that are in, with no verdict and nothing green. It ends on the run's
verdict and then its advice, and keeps those through a refresh after `run` has exited. For that, `run` stays for
3 s more if somebody is watching, and the browser keeps a copy of the page through a service worker.

A fault shows within a second or two, even before any segment is in. The first screen names the
hosts whose reports have stopped at a fault or lag the others', and counts their phones. An update
keeps the scroll position, the focus and the tooltip.

A poll that fails is tried again each second. After three, or if the page's first one fails, it says `no contact` until one
succeeds. If `run` was killed, `layercast report DIR` gives the verdict.

A judgement is reused for twenty times as long as it took, so the figures of a long run change less
often, and watching costs about a twentieth of a core. The first look also makes the page's predictions, which take about a second
of CPU for Kestrel Arena (`bench/run limits`). The server answers only on loopback; from
another machine, use `ssh -L PORT:127.0.0.1:PORT`. `/data` is the page's JSON, which may change from
release to release.

### The sweep page

It shows the options that the sweep ran with, one plot of your choice, the usual plots, and a table of
the points, with the predicted and the measured mean bitrate. Lines are predicted, and leave events out. Hollow markers are measured, and a measured share has its 95% interval.

| Control | Does |
|---|---|
| Plot | Chooses any figure of `sweep.csv` |
| Scale | Linear or logarithmic. A share's logarithmic axis counts its nines, and any other has a line for zeros below it |
| Against | With several `--vary` keys, the one along the level axis |
| A key's name | Holds that key at one value, or draws a series for each. A large grid opens with keys held |
| A legend's entry | Pointing at it fades the other series |
| Save SVG | The plot with its title, legend and options, on white, with no style sheet or script |
| Save CSV | The plot's figures unrounded, a row for each point and series |

Where budgets are only [the planner's belief](../../docs/json.md#sweep), the first
screen, their plots and the table say so.

Up to 56 series have a legend, and no two share both colour and symbol. A line that lies under
another is drawn wider.
