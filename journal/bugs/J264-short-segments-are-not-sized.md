# J264: Sizing does not count what short segments cost the nodes

Status: fixed
Found by: the fixer of tests that fail by luck, who is a model.

## How it showed

Case H18 failed on two cores, which other work could also use. Its segments of 2 ms were accepted, and 31,380 of 120,000 outcomes were `off_air`.

## Cause

Sizing gave the back end a tenth of a core, whatever a segment lasts. Each segment takes commits, reports and their syncs. These are the cores that a run of 20 phones used, on a busy machine:

| `segment_ms` | 100 | 20 | 10 | 5 | 2 |
|---|---|---|---|---|---|
| All processes, on four cores | 0.72 | 1.93 | 2.66 | 2.93 | 3.12 |
| Of those, hosts | 0.10 | 0.29 | 0.35 | 0.43 | 0.56 |
| All processes, on two cores | | | | 1.67 | 1.83 |

Commits are shared by all plans that are due, so the cost levels off, and shrinks to fit a smaller machine. Forced and undisturbed, two cores did carry 2 ms, with no slack.

## Fix

The back end is charged 2.5 cores / (1 + `segment_ms` / 25), and at least the tenth as before. A run is refused if that is all the cores.

The curve is one machine's, like sizing's other figures for the processes. Measuring it would take a running store before the run is accepted.

## Cost

Nothing changes from segments of 600 ms on. At 100 ms the phones get a third of a core less. Two cores refuse segments of 6 ms or less, unless forced.

## Test

`Sizing.ChargesShortSegmentsForTheirCommitsAndReports`, and case H18 of `tests/cases` on two cores.
