# V14: A host whose volume is rolled back to the start of its cut is `down` in what it played meanwhile

Status: open
Found by: a model's reading of the fix of [V9](V9-rewound-to-the-start-of-a-cut.md), and then on processes.

## How it shows

As V9, but the progress file keeps its birth and its times agree, as after a snapshot of the whole volume.

## Why it is open

No fix is possible. Had the host lost power as the cut began, every node would have got the same packets, and the disk would have the same bytes.
That gap must be `down`, and any rule gives both one verdict. What is hidden is bounded by the blocks that the host held, since it is absent from the others anyway.

## Test

`tests/cases`, case V14.
