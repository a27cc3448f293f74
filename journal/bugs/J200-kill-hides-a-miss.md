# J200: A kill just after a turn excuses what overload or a crash cost in it

Status: fixed
Found by: the fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

A receiver aborted in a segment's turn. Its host was killed 0.2 s after the deadline. The segment was `down`, and the run `kept`.

## Cause

What a host knew of a segment died with it until the seal, 250 ms after the turn. [J35](J35-brief-kill-hides-misses.md) had closed that for a failed
feed only.

## Fix

As a turn ends, the host looks whether a receiver failed in it, or a present phone is not done. If so it owes the segment at once, in `progress`
and to its parents, and a kill leaves it unreported.

| Option | Why not |
|---|---|
| Seal at once | The 250 ms are for learning that a receiver was frozen, and for the reading of the clock |
| A mark, for `in_doubt` | An overloaded host would make one for each segment |
| Owe every segment at the end of its turn | A quarter of all plain kills would leave a run `incomplete` |

The few milliseconds until `progress` is written remain. So does a host that gets no CPU at all from the end of the turn to its death, which
nothing tells from one that died then.

## Cost

One pass over the results at the end of each turn, which was not measured. A kill in those 250 ms leaves the run `incomplete` even if the phones
that were not done had reached their target.

## Test

`tests/cases`, case J200, and with `--overload`.
