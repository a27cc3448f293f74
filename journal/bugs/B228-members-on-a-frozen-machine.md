# B228: Two members on a frozen machine second their tower

Status: fixed
Found by: an independent tester of the verdict, who is a model.

## How it showed

A machine with a tower, a host and two members froze with its clock for 3 s, and its network returned 5 s later. Segments that were 2 s late counted as on time.

## Cause

Any two members could second a tower.

## Fix

One of a tower's seconds must be at another address, unless both towers share one. To count no member at its address would leave a usual layout of three machines without readings once
the operator and the other tower's machine are gone.

Addresses do not show virtual machines that freeze together. That is [J210](J210-members-frozen-at-other-addresses.md).

## Cost

With two members beside it, a tower needed the third, the other tower or the operator. That was [O60](O60-two-machine-back-end.md), whose fix replaced this one.

## Test

`tests/cases`, case B228.
