# B61: With a long spread, a restart of 0.1 s hides a failed feed

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

With a spread of 6 s, one brief kill made nine segments `down`, seven of which the feed had lost. The manual
allows four.

## Cause

A gap began by the turns, which a spread puts off, and ended by when segments begin, which it does not.

## Fix

The time that a new process has to find the feed is shorter by as much as the turns are put off. It fetches
the blocks that are on air anyway. The case now has three segments `down`. Plain kills of 0.1 s and 3 s at
that spread were still `kept`.

Answering for every block that ends 1.5 s after the start would also have changed runs with the default
deadline, which keep their bound without it. What a kill still excuses is J35.

## Cost

Not measured. With a long spread, a host that is slow to learn the run has misses where it had absences.

## Test

`tests/cases`, case B61. `Excuses.ABriefKillExcusesNoMoreWithALongSpread`.
