# O50: Fetches into directories of foreign runs make the cluster erase its own last runs

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

`report DIR --cluster` was given four directories of local runs. The cluster then erased the reports of its only run, without a word.

## Cause

Two fixes met. Since [B20](B20-whole-without-plans.md) a run that the store lacks can be whole, and since
[O34](O34-directory-has-more.md) so can one that no collector has. A run that neither had took a place among the last four.

## Fix

A run takes such a place only if the store has it, has deleted it, or a collector offers some of it. Otherwise the command says
that the store has no such run.

## Cost

None.

## Test

`tests/cases`, case O50.
