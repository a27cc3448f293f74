# V371: A host that is slow to resume as the run ends calls its own life `down`

Status: fixed
Found by: a model's test of e7e25e6b. 1033be44 has it too.

## How it showed

A host restarted on air, and needed over two segments to link up, until after the last one. `run` said `kept`, and a fetch 3 s later said `broken`.
On overloaded cores that happened in 5 runs of 8.

## Cause

A host closed its predecessor's run as soon as a collector showed that the run was over. That does not show that it was over when this process started.

## Fix

A collector's word closes the run only within the process's first 2 s, the lead. After that the host waits for a clock, which dates its start.

A wait for the clock, followed by the old closing, would only have made the false `kept` rarer. It was not built.

## Cost

A host that starts over 2 s before it hears a collector, while no node has the run's time, leaves its gap `in_doubt`. One try, with 4 s and no tower, went from `kept` to `incomplete`.
With segments under 1 s, those 2 s are still more than the two segments in which a host must resume. See [V450](V450-slow-last-start-with-short-segments.md).

## Test

Case V371.
