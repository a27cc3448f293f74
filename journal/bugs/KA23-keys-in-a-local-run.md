# KA23: A local run's directory holds its private keys

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

- What happens: A local run's directory holds its private keys, and that directory is what users keep and share.
- Reproduced: a run of four phones leaves 11 private keys.

## Cause

Nothing deleted them.

## Fix

`run` deletes them once its nodes have ended, also after a failure or an interruption.

## Cost

A `run` that is killed outright leaves them. They open nothing but the nodes that died with it.

## Test

`tests/cases`, case KA23.
