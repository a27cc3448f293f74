# M522: A run that ends as its events begin is plainly `kept`

Status: fixed
Found by: an independent tester of the fixes, who is a model.

## How it showed

`simulate examples/half-time.toml --phones 200 --segments 300` said `kept`. Its events last 60 s and 300 s, and begin at 300 s.

## Cause

An event counted as tried if it touched any block, and the last block is spread past 300 s.

## Fix

The headline counts the events that outlast the last block, as not seen through. One that strikes from the first segment is left out,
since a longer run would give it no more weight.

## Cost

None.

## Test

`VerdictTest.TheHeadlineSaysWhenTheRunEndedDuringAnEvent`.
