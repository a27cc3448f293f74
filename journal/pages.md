# The report page

## One file

A report gets mailed around, so it must open with no network. Chart.js 3.9 is a Debian package of
200 kB with no dependencies. CMake puts it and `web/` into the program, and a report is 260 kB for
30 segments and 470 kB for 5,400. There is no bundler: the scripts are plain files, typed in JSDoc.
The live view serves the same page, and then only its data.

Names reach the page as JSON and become text nodes or canvas text. No script sets HTML.

## What looking at it changed

- **Shares on an axis of nines.** All that matters lies between 99% and 100%. Each further nine is
  now one step.
- **Layers over time was a blue rectangle**, since 99.5% of Kestrel Arena has every layer. The top
  layer now lies at the bottom, and the axis begins just below the worst segment.
- **Chart.js's own stacking drew slopes** at every fault, because a step has two points at one time.
  The page adds up the layers itself.
- **A hundred faults in 5,400 segments hid the chart** behind their lines. Past twelve they are only
  marks along the top, and the tooltip names them.
- **Measured quality against loss is nearly flat** when the plan is good. The predicted curves beside
  it show where the cliff is.

## The cost of predictions

The curves and the headroom take 0.25 s of CPU for Kestrel Arena, about 1% of a simulation, and 1.6 s
for a segment of 16,000 slots, whose planning takes as long. `run` and `simulate` pay it alike, after
the verdict. The live view keeps them while the plan stays the same, and serves each judgement for
twenty times as long as it took, so watching a long run takes about a twentieth of a core.
