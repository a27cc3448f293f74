# V381: The case of a tower's encoding needs a fast machine

Status: fixed
Found by: the whole CI, at 6b6be3dd.

## How it showed

Case [W3](W3-encoding-is-not-sized.md) could not tell. `run` refused its control, since each tower needed 0.86 cores and could use 0.80.

## Cause

The case had one block size, 50,000 slots, which suited the machine that found W3. There the dear code needed 1.42 cores. Here it needed 5.22.
`run` was right to refuse.

## Fix

The case tries 25,000, 35,000 and 50,000 slots with the dear code, until one is refused. Each that is accepted must stay on air. The control then runs at the last size.
Here it stops at 25,000, where the dear code needs 1.3 to 1.9 cores. A faster machine goes on to the old size.

We did not skip the case on a slow machine, because it would then guard nothing there.

## Cost

A fast machine plays up to two more runs of 12 s.

## Test

Case W3. With `--force` added to each `run`, which takes the refusal away, it fails: 16 of 48 outcomes were `off_air`.
