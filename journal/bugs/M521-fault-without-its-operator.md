# M521: A verdict vouches for a fault whose end nobody saw

Status: fixed
Found by: reading, during the fix of [M520](M520-refused-run-lifts-faults.md).

## How it showed

An operator died during a fault, and its run stayed on air. Any later run may lift such a fault, and then be refused. The fetched verdict
was a plain `kept` either way.

## Cause

A fault was logged with its whole length as it struck.

## Fix

Supervisors store with the collectors that a fault struck, and that it lasted: see [supervisors' records](../decisions/fault-records.md).

The first fix had the operator watch its link to the supervisor. That warned of faults that did last, took a dead link for a live one
([T303](T303-orders-taken-for-faults.md)), and told nothing of a run fetched without its `log.json`.

## Cost

Up to two small reports for each fault.

## Test

`tests/cases`, case M521. `VerdictTest.TheHeadlineSaysWhenAFaultMayHaveEndedEarly`.
