# J240: Beside the times of an uneven sender, an outage passes or a sound file is refused

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

One of 600 files in bursts lost its outage of 3 s in silence. A wider generator then did the same in 56 of 400 files,
with packets sent at random, at a varying rate, or in bursts that share one time. It had 59 sound files refused.

## Cause

A column with no usual step was not checked at all. One that seemed to have a step was held to it, so a slow stretch was
missing rows, and a fast one made up for an outage. The time allowed for that was also counted in ticks, and not in
rows.

## Fix

Such a column now has only its mean step and its usual pause, and only a gap that stands apart from the pauses is a
skip. [The page on clocks](../decisions/clocks-in-tables.md#uneven-senders) says how the reader tells such a sender, and what
failed.

## Cost

Beside an uneven sender, single missing rows do not show. Beside whole seconds, a rate that varies was still refused,
until J254.

## Test

`tests/cases`, case J240. `Traces.RowsThatComeUnevenlySkipOnlyInAnOutage` and
`Traces.BurstsThatOftenGoMissingAreNoScatter`.
