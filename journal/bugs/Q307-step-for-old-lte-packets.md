# Q307: The upgrade step for an LTE carrier's old packets gives other packets

Status: fixed
Found by: an independent tester, a model.

## How it showed

At 10 MHz and MCS 20, 0.7.0 has packets of 2,325 bytes. The changelog's step gave 2,303.

## Cause

IP fragments are now paid on top of `overhead_bytes`, so the step held only for blocks within the MTU.

## Fix

The step also says to lower `overhead_bytes` by what a packet still lacks. For that mode, 98 gives 2,325 again. The program is unchanged, and no test covers that line.
