# J241: `skips` gives an outage the wrong length beside slow bursts or whole seconds

Status: fixed
Found by: generated files, whose generators a model wrote.

## How it showed

With a burst each second, 100 missing rows became 118. Beside whole seconds, 1,500 became 1,446.

## Cause

The step was measured with a bias, which a long outage multiplies. For bursts it took in one pause fewer than bursts on
each side of the outage. For seconds it took in the parts of seconds at the edges.

## Fix

Only whole bursts with their pauses, and whole ticks, give the step. The tick in which an outage ends needs to lack only
three rows to count. Where rows are uneven, an outage is as long as its gap less the usual pause.

## Cost

Uneven rows that make up for only a part of a gap have all of it counted as lost.

## Test

`tests/cases`, case J241. `Traces.ThePartsOfSecondsAtAnOutageDoNotChangeItsLength`.
