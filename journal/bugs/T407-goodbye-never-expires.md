# T407: A `kept` run with a host that said goodbye stays on the collectors for ever

Status: fixed
Found by: an independent tester, a model.

## How it showed

It was still kept after five later whole runs. T513 is the same bug.

## Cause

Any segment without a batch counted as owed, also after a goodbye.

## Fix

A host owes nothing for a silence that begins just where its goodbye says, if that is final and nobody saw a successor in it.
A host that vanished with no goodbye still owes, since its disk may hold reports. That run stays until a write-off.

## Cost

A fetch reads the segments after a goodbye once more.

## Test

`tests/cases`, case T407.
