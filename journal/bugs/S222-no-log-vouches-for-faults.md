# S222: A run without its `log.json` is taken to have had its faults

Status: fixed
Found by: reading, during the fix of [M521](M521-fault-without-its-operator.md).

## How it showed

A run whose operator died before its first fault was a plain `kept` once it was fetched into a new directory.

## Cause

With no log, every fault whose time lay within the run counted as struck.

## Fix

The headline counts those as not seen through.

## Cost

It also says so of a run whose faults all struck, since only the operator's directory knows.

## Test

`VerdictTest.NorDoesItVouchForFaultsWithoutTheOperatorsLog`.
