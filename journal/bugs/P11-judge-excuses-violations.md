# P11: The judge excuses real violations

Status: fixed
Found by: an independent tester of the promises, who is a model.

## How it showed

It passed the runs of P2, P3, P5 and P7.

## Cause

Its allowances had been fitted to the product's old rules, and its random faults never met on one node.

## Fix

A host is `down` only until soon after its start, and in no segment whose turn was over. A dead host has no
sure miss unless the towers may have been silent, and a miss is `in_doubt` only on a host that may have been
away. A tower's disk excuses nothing that the recorder heard from it. A failing disk may lose only the last
reports while a collector is in reach. No crash is excused. Where the simulation falls short, the faults may
still cost no more than the promise allows. `check random --entangled` overlaps faults on one host, cuts only
some peers, and kills the operator.

No separate recount of the verdict from the log of faults was added. The judge holds each outcome against that
log, and the verdict against those outcomes.

## Cost

None.

## Test

`test_judge.py`.
