# J71: `explain` gives every layer to a host that was down while no tower sent

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

The recorded outcome was `off_air`, but the replay had every layer, and `--dump` wrote bytes that never went on air. Two smaller faults came with it:
an empty layer's `heard` was 0 however many of its packets arrived, and `--dump ""` gave status 4.

## Cause

A host that was down has no batch, and so no list of missing slots. A phone counts packets only while it decodes, which it never does for an empty layer.

## Fix

An outcome that is `off_air` with no such list is replayed with no slot. The replay counts an empty layer's packets from the plan and the losses. An empty name is bad input.

## Cost

None.

## Test

`tests/study/simulation/replay_test.cpp`, and the last two tests of `tests/cli/test_explain.py`.
