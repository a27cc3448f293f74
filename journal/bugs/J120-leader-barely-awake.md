# J120: A leader that is barely awake stops all commits, and keeps the lead

Status: fixed
Found by: the model that fixed C15, while measuring it.

## How it showed

A member stood still for 100 ms after every 0.2 ms. Up to 15 of 240 segments were off air, though plans were due 4 s early.

## Cause

That of [C15](C15-stalling-member.md), whose own rhythm shows it only on a busy machine.

## Fix

That of C15.

## Cost

None beyond C15's.

## Test

`tests/cases`, case J120. Which member leads is chance, and a stalling one may lose the lead by itself, so it can pass without the fix.
