# T302: After a failed `stop`, the run's faults are dropped in silence

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

The towers did not hear the store, so `stop` failed. The run played on, its kills were logged and never struck, and it was `kept`.

## Cause

`stop` claimed the supervisors before any tower had left the run. They then lifted faults with no record, and ignored orders with no answer.

## Fix

`stop` claims them only once the towers within reach have followed. A fault that a claim lifts on air is recorded as lifted. An order that
is ignored leaves no record, so it counts as not tried: see [supervisors' records](../decisions/fault-records.md).

## Cost

A run that is replaced during a fault also has the reason `lifted_fault`.

## Test

Case T302.
