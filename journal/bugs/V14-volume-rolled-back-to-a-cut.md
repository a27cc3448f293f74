# V14: A host whose volume is rolled back to the start of its cut hides what it missed meanwhile

Status: fixed
Found by: a model's reading of the fix of [V9](V9-rewound-to-the-start-of-a-cut.md), and then on processes.

## How it showed

As V9, but the progress file keeps its birth and its times agree, as after a snapshot of the whole volume. The host is `down` in what it played meanwhile.
An event had blacked out three of those segments. The true share was 62.5%, it read 72.7%, and a promise of 70% was `kept`.

## Cause

Had the host lost power as the cut began, every node would have got the same packets, and the disk would have the same bytes.
That gap must be `down`, and any rule of absence gives both histories one answer.

## Fix

The absence stays, but `kept` no longer rests on it. The absent outcomes are [replayed](../decisions/replay.md), and the share with them is the true 62.5%.
Both histories now end `incomplete`.

## Cost

The history in which the host really lost power is `incomplete` too. Its crowd would have fallen short as well.

## Test

Case V14, and `ReplaysTest`. The case used to demand that the host not be `down`, which no program can meet. It now demands that neither the run nor a later copy is `kept`.
Its promise went from 75% to 70%, since 0.7.0 already said `broken` at 75%. `tests/compat/0.7.0/rolled-back` is that release's run of it.

## Left over

A replay has no clock. If the rolled-back host was also too slow in those few segments, that stays hidden.
