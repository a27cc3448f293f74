# V3: A host whose starts keep failing is `down`, and the run is `kept`

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A host was killed for 0.3 s, and its directory's lock was held for 8 s more. After 19 failed starts its phones had been `down` for 9 or 10 segments,
`slowest_resume` was 1, and the run `kept`. A start that is slow for as long is `broken`.

## Cause

A resumption was counted from the start that succeeded. One that fails before it has a reporter left no trace.

## Fix

`FailedStarts` adds up the tries that ended by their own fault without progress, and the waits between them. What of that time was on air counts towards
the next resumption. A supervisor hands it to its child. A process that fails also leaves it in the file `failed-starts`, which covers `--once` and a
supervisor's own failure. After 1 s of it the host leaves a mark, so a gap whose run time it never learns stays unreported.

| Not built | Against |
|---|---|
| Call the whole gap `failed` | One try that comes 20 ms early would void a minute of true absence. |
| Only the file | The disk may be why the starts fail, and a process that cannot be made writes nothing. |

## Cost

Starts that fail only after a run, on a cluster that no longer knows its time, leave that run's gap unreported.

## Test

`tests/cases`, cases V3 and V3b. `FailedStartsTest`.

[V203](V203-failed-starts-that-leave-no-word.md) has the starts that could leave no word.
