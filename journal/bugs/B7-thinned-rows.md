# B7: Missing rows read as no loss beside a coarse time, or when most are missing

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

Times in whole seconds with 10% or 30% of the rows missing read as no loss, also with `skips`. So did exact times with
60% missing.

## Cause

The usual step came from the file alone. Evenly thinned rows make a slower clock, and a column that mostly skips was no
clock at all.

## Fix

`interval_ms` says what a row should take. A coarse time whose ticks hold over 1% fewer rows is held to it, and the
shortfall is summed over the whole file, so that rounding does not add up. An exact time whose steps are whole multiples
of the interval has that for its step. Sequence numbers need neither, since they show their own gaps.

A first try took the rows a tick from the usual steps. With two rows a tick, a thinned one was no usual step, and 368
losses read as 42. Now every tick counts that has a row.

## Cost

A sender that is over 1% slower than `interval_ms` is refused beside a coarse time, with that key named. Scattered
losses below 1% cannot be told from such drift. A tick's losses are replayed as one outage.

## Test

`tests/cases`, case B7. `Traces.ATimeInSecondsShowsThinnedRowsWhereverTheFileBegins` and
`Traces.SkipsAreCountedExactlyHoweverManyAndWhateverLiesBetween`.
