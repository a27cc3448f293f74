# K17: `plan` searches on for a `plan_for` that it cannot certify

Status: fixed
Found by: a reader of what the project admits, who is a model.

## How it showed

On a trace with sizes that vary, `plan_for = 0.999999` gave no answer in 60 s. Constant sizes needed 31 slots.

## Cause

That certificate was a sample, whose margin never falls below two in a million. Every budget failed it.

## Fix

It is now the proof of [N8](N8-peaks-in-step.md), which has no floor. A group's mean takes the proof too, where it
may fail less than once in 10,000 times. The case is planned in 0.1 s.

## Cost

None beyond N8's.

## Test

It has no script. `Certifier.ProvesAnyPlanForOnATraceWhereSizesVary`.
