# K2: A stall of the machine excuses every phone, with no fault logged

Status: fixed
Found by: a reader of the project's own manual and journal, who is a model.

## How it showed

All of a run's processes were stopped for 0.6 s. Every phone was `paused` in a segment, and the run's events
were empty.

## Cause

Each host measures its own pause, truly. The operator logged only its own faults and links that closed, which takes 3 s.

## Fix

A host's status now lists its latest pauses in run time, and is sent as soon as there is a new one, ahead of the batches
that it touches. `run` logs each as a `pause` of that host, unless an event of the host covers it. The absences are then
charged to it as to any other fault.

The plan had been for `run` to watch for pauses of its own. That would see a stall only where it shares the hosts' machine,
and could not tell one from Ctrl-Z, for which no node may be blamed (O14). Making the misses `in_doubt` was rejected
earlier, since a pause of all hosts is one fault and must be settled.

## Cost

One status message for each pause. A stall of a machine with many hosts makes an event for each.

## Test

`tests/cases`, case K2. `Operator.LogsEachStandstillOfAHostOnceUnlessAFaultCoversIt`.
