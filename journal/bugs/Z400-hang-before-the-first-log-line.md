# Z400: A start that hangs before its first log line is `down`

Status: fixed
Found by: a model's test of 11b067f0, as a lead.

## How it showed

A host restarted at 1.5 s, and its first read of its directory hung until 5 s. On 0.7.0 all that time was `down`, `slowest_resume` was 1, and the run `kept`.

## Cause

[B63](B63-start-dated-late.md) dated the start before a node reads anything. The word of [failed starts](V3-failed-starts-pass-for-down.md) was later read ahead of that.
A supervisor's own start, and its looks at the directory between two children, were never timed at all.

## Fix

The watch of [V412](V412-kill-hides-a-slow-start.md) covers each of those stretches. The case is now `broken`, with 4 segments.

To date the child's start by its supervisor's was not built. Nothing in the child can tell whether it was paused before its first instruction, and the scenario's own pauses strike just then.

## Cost

A supervisor makes a short-lived thread when its host ends, and when it starts one.

## Test

Case Z400. Its control pauses the same start, and must be `kept`.

## What remains

The time to load the program is `down`, as B63 decided. A start that hangs on the cluster's own directory has no keys, and can tell nobody. It counts if that process then gets to play, but not if it is a supervisor or is killed.
