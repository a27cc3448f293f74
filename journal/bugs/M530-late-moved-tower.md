# M530: A moved tower that comes up after the start is no spare

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A tower started at a new address while a run was on air. The other tower's death then broke the run.

## Cause

The fix of M500 only compared the nodes' layouts before a run. The hosts still dialled the old address.

## Fix

Nodes say where they are, and every link follows: see [the registry](../decisions/registry.md).

## Test

`tests/cases`, case M530, and `test_every_kind_of_node_is_replaced_elsewhere_during_a_run`.
