# X7: `init` and `run` replace files that they did not write

Status: fixed
Found by: an independent tester of misuse and odd input, who is a model.

## How it showed

A user's own `authority.pem`, private key and `nodes.json` were replaced, with status 0.

## Cause

`init` looked only for `cluster.toml`, and `run`'s list of names lacked `nodes.json`.

## Fix

Both refuse a name that they would write. An interrupted `init` must stay repeatable, so it first writes its layout as `cluster.toml.unfinished`, and renames that at its end. Only beside that file are keys replaced.

## Cost

What an interrupted `init` of 0.4.0 left must be removed by hand.

## Test

`tests/cases`, case X7.
