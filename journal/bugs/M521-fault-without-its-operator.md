# M521: A verdict vouches for a fault whose end nobody saw

Status: fixed
Found by: reading, during the fix of [M520](M520-refused-run-lifts-faults.md).

## How it showed

An operator died during a fault, and its run stayed on air. Any later run may lift such a fault, and then be refused. The fetched verdict
was a plain `kept` either way.

## Cause

A fault was logged with its whole length as it struck.

## Fix

The log counts a fault as unfinished until its time or the broadcast is over, with the supervisor's link unbroken. The headline gives that count.

Such faults must remain liftable ([B6](B6-faults-keep-the-next-run-out.md)). Asking the supervisors afterwards would fail once they have restarted.

## Cost

The warning also comes when the fault did last. A run that is fetched without its `log.json` is still taken to have had its faults.

## Test

`tests/cases`, case M521. `VerdictTest.TheHeadlineSaysWhenAFaultMayHaveEndedEarly`.
