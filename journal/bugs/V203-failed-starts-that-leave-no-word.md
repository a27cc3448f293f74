# V203: Under `--once`, starts that crash or cannot write their directory pass for time down

Status: fixed
Found by: a model's reading of the fix of [V3](V3-failed-starts-pass-for-down.md), and then on processes.

## How it showed

A host with no supervisor was killed, and its volume was empty and read-only for the next four starts. None of that time counted towards `slowest_resume`.

## Cause

Only the directory carried word from one start to the next, and only an exception wrote it.

## Fix

A start that cannot leave word in its directory leaves it in `/dev/shm`, under a name that follows from the directory's path. Only a file of its own user counts.
The word is also made beforehand, so that a fatal signal can write it. It is void once the node has run.

| Not built | Against |
|---|---|
| A mark for the collectors | A start that cannot read its directory knows neither the run nor its predecessor. |
| A number on the roll | A paused tower spreads one naming over its whole pause, so one failed start could break a run. |

## Cost

A file of 100 bytes stays in memory until a later start. A reboot takes it, and so does a container that is made anew. A crash counts from the beginning of its try.

## Test

`tests/cases`, case V203. `FailedStartsTest.AreLeftInMemoryIfTheDirectoryRefusesThem`, `FailedStartsTest.CountACrashOnlyBeforeTheNodeHasRun`.
