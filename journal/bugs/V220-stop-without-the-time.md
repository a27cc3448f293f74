# V220: `stop` does nothing while the towers lack the run's time

Status: fixed
Found by: a model's reading of the code, and then its case.

## How it showed

Every machine rebooted while the operator's slept. `stop` exited 0 and stopped none. The operator woke, told the towers the time, and the run went on air with its faults.

## Cause

`stop` took "no tower has it on air" for "it is over".

## Fix

It does nothing only if a tower knows the latest run to be over or stopped, or if there is none. Otherwise it stores a blank run. That also ends a run that is
about to air, which [V163](V163-stop-just-before-air-time.md) had left alone.

## Cost

Once both towers' machines have rebooted, `stop` needs the store. It then names the last run as stopped unless that is collected, since nobody can tell whether it was over.
It also names a run that the store took and that then failed to start.

## Test

`tests/cases`, case V220. Without the fix, 27 slots aired.
