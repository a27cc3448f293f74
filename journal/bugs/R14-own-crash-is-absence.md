# R14: Under a service manager, a host's own crashes are absence

Status: fixed
Found by: an independent tester of the reports and collectors, who is a model.

## How it showed

A host that aborted twice under `node --once` was `down`, and the run `kept`, unless its next start had
`--after-failure`.

## Cause

Only the supervisor's memory knew how a process had ended.

## Fix

A handler of fatal signals, and the unwinding after an error, write the incarnation's id into the last 8 bytes
of `progress`. No ordinary write reaches those, so no thread can undo it, and a stale flag names nobody. The
supervisor's word went, and `--after-failure` does nothing.

## Cost

A host that the kernel kills for memory is now `in_doubt` where it was `failed`: see K3.

## Test

`tests/cases`, case R14. `ProgressRecord.TellsHowItsProcessEnded`, `OnFatalSignalDeathTest`,
`HostTest.AHostThatEndsWithAnErrorSaysSoToItsSuccessor`.
