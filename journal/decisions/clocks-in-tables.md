# Columns of times in a table

[Replay by time](replay-by-time.md) has since replaced this design.

Many loggers write no row while the link is dead. Only a column of times that nobody asked us to read then shows the outage.
The reader therefore checks such columns, and it can err both ways. It drops an outage if it cannot read the time. It refuses a
sound file, and offers a key that invents losses, if it reads the time wrongly.

The first version read each column in one way, and took the median step. It was mended once for packed times. A new tester then
found both errors in six more kinds of file, L31 to L34, L40 and L41. Four were regressions from 0.4.0, which checked nothing.

## What we tried

| Option | Result |
|---|---|
| Add each notation that the tester named | Not built. The first mend was of that kind, and failed on the next lengths of the same notation. |
| Refuse every time that cannot be read | Not built. It refuses sound files, and does nothing for a time that is read wrongly. |
| Pass the file if its whole span agrees with the interval | Not built. It cures sound files, but `skips` would still be wrong in one that has an outage. |
| Try every way of reading, and let the column decide | Chosen. |

A reading that passes over some digits changes less often than the text, so it loses. Among the rest, one whose step is the
interval wins, and then the one that goes back and missteps least. The step itself is the mean where ticks are rounded or rows come in bursts.

## Trials

We generated sound files and files with one outage. A file counted as wrong if a sound one was refused, if an outage passed, or if
`skips` was off. The limit was a row for fine times, a second for coarse ones, and a tenth of the outage for bursts. We mended the
reader against these same files, so the last column flatters it.

| Files | Wrong at 5ec6ec6 | Wrong now |
|---|---|---|
| 37 notations, with jitter, midnight and reversed rows | 427 of 1,500 | 8 of 4,000 |
| Bursts of 40 to 1,000 ms, at a steady or varying rate | 435 of 600 | 21 of 600 |

Of those 29, 8 are refusals of a sound file, which `where` gets past. In 20, `skips` gives the outage another length. One outage
passed: flags of a varying rate, whose bursts each shared one time.

A new tester then found seven faults in minutes, B140 to B144, B146 and B147, nearly all made by these fixes. Our generated files
had one outage each, and no other rows. Rules of this kind trade errors, and more of both kinds should be expected.

## Wrong guesses

- We first compared readings by their number of ticks. A lost packet at 00:00:00 looks like a mark and has no tick, so the right
  reading lost to a wrong one over midnight.
- The fewest missteps alone is no guide. Read with its seconds as a fraction, `14:00:59` is a clock in minutes that cannot see a
  thinned second.
- Once bursts were allowed, every wrongly read carry passed for a pause between bursts, and hid outages. Hence the rank by the interval.
- A counter that falls to 0 need not have wrapped. Three walks of 1,000 packets look the same, and merging them hides the worst.

## Uneven senders

The one outage that passed was the edge of a large class. A third generator made flags that are sent at random, at a varying
rate, or in bursts that share one time. The reader lost the outage in 56 of its 400 files.

Such a sender's rows cannot be counted against the time, so only a silence tells. The hard part is to know the sender from an even
one whose rows are missing. Missing rows only ever make a column late, and doubled rows early. So the evidence is rows that
gain time for good in over a tenth of the stretches of 128 rows, and fall behind in as many. They must do so against both the
measured step and `interval_ms`, as either may be wrong. A column with no usual step at all is taken as uneven too, where it used
to go unchecked.

| Tried | Result |
|---|---|
| Allow the usual pause plus ten times the pauses' scatter, from their median to their 90th percentile | Dropped. Where a sixth of the bursts are lost, the outages are the scatter, and would hide. The short pauses now tell the scatter. |
| Let the next rows make up for a gap within twice its length, as even rows may | Dropped. A sender that was twice as fast after an outage hid it. Only a rush at over twice the mean counts. |
| Take whole seconds as uneven too | Not built then, since an outage of a second would pass for a slow second. `skips` took their slow seconds for losses, so J254 built it. |
| Ask only that rows gain time | Dropped. A fourth generator, of even senders with faults, showed 48 in 1,000 files whose doubled stretch now passed. |

| Generated files | Wrong at 96c9162 | Wrong now | What is left |
|---|---|---|---|
| 4,000 in 37 notations | 8 | 3 | One refusal. Two `skips` too long, where digits such as `346` and `446` can be read in two ways. |
| 600 in bursts | 21 | 4 | Refusals, in three of which a whole burst is empty |
| 400 of uneven senders | 195, of them 56 silent | 49, none silent | 33 beside whole seconds. In 4, `skips` is too short, mostly where a key frame of 6 s follows the gap. |
| 900 with ticks of about a row | 141 | 0 | |
| 1,000 of even senders with jitter, stalls, and missing or doubled rows | 125 silent | 94 silent | Scattered missing or doubled rows under heavy jitter or a coarse time, and doubled rows where `interval_ms` is a tenth too short. 13 of these were refused before. |

We mended the reader against these same files, so the figures flatter it.

## Seeds that we had not seen

The next tester found eight more faults, B240 to B247. We mended those and J252 to J254 against two sets of seeds, and then
ran a third set once. The table gives the wrong files of that set. 0.4.0 checks no times, so it reads every sound file and
passes every missing row.

| Generated files | 96c9162 | Before these fixes | Now |
|---|---|---|---|
| 1,500 in 37 notations | 8 | 6 | 6 |
| 600 in bursts | 16 | 2 | 2 |
| 600 with ticks of about a row | 90 | 1 | 1 |
| 400 of uneven senders | 211 | 47 | 24, one of them silent |
| 1,000 of even senders with jitter, stalls, and missing or doubled rows | 239, 120 of them silent | 219, 86 silent | 201, 70 silent |

In the last row, three files in five state the exact `interval_ms`, and the rest are a
tenth off. Four of the silent files were refused at 96c9162. The figures move with the seeds. The first set had 14 wrong
files in bursts both at 96c9162 and before these fixes, where the seeds that the reader had been mended on gave 21 and 4.

Two more generators ran on the second set, before the last mend. Of 150 files of whole seconds beside sequence numbers, 0.4.0
had 43 wrong, 96c9162 had 25, the reader before these fixes 34, and now none. Of 150 joined walks, they had 53, 25, 13 and 6.

Twice a fix made a new silent error, which only generated files showed. B241 and J254 tell how. What remains is J255 to J259.
