# T402: A host that starts before the towers and collectors never accounts for its gap

Status: fixed
Found by: an independent tester, a model.

## How it showed

A host died in a run, and another run followed. The cluster was restarted with the hosts 3 s ahead. The first run stayed `incomplete`, though the host's disk proved it `down`.

## Cause

After a second of hearing only a sibling, the host marks that it ran and could not learn the run. The mark kept it from ever closing that run.

## Fix

The host holds the closing record back. It reports it once a later run's time shows that this run was on air before the process started.
The record bears the marked incarnation's id, which voids the mark under the rule that there was.

The doubt stays if no node knows the later run's time any more, or if the process that made the mark ends before it hears that time.

## Cost

None.

## Test

`tests/cases`, case T402.

The doubt after a reboot is [V11](V11-early-host-after-a-reboot.md).
