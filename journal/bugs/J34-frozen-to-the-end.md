# J34: A freeze goes unnoticed if no peer tells the time before the run ends

Status: open
Found by: the fixer of the rules of absence, who is a model.

## How it showed

Hosts were frozen with their clocks for 1.15 s near the end, and the towers stood still until after it. 1,600
outcomes of segments that lay wholly within the freeze were on time, 2 times of 2. With the towers running
there were none. By reading, the death of the host before an answer does the same.

## Cause

It is what H9's fix leaves. Only an answer about the time shows the leap, and a host waits 250 ms for one
before its last batches.

## Fix

Not fixed, and nothing was built. Holding those batches would leave a host that is cut off at the end
unreported. Looking on after the end would send a mark after the verdict.

What is left to try: a collector notes when each batch came, and the verdict compares that with the run time.
That needs collectors that keep the time.

## Cost

None.

## Test

`tests/bugs`, case J34, which is expected to fail.
