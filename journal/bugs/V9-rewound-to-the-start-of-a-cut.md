# V9: A host whose disk is rewound to the start of its cut is `down` in what it played meanwhile

Status: open
Found by: a model's reading of the fix of [J209](J209-crash-dated-early.md), and then on processes.

## How it showed

A host was cut off, and its directory copied at once. It played on from the blocks that it held, and missed one. It was killed 2.4 s later, and started on the copy.
That segment was `down`, which can give a false `kept`. An older copy gives itself away by the batches that followed it.

## Cause

Only that disk knew that the host ran after the cut began.

## Why it is open

For a snapshot that is rolled back, no fix is possible. Had the host lost power as the cut began, every node would have got the same packets, and the disk would have the same bytes.
That gap must be `down`, and any rule gives both one verdict. What is hidden is bounded by the blocks that the host held, since it is absent from the others anyway.

A plain copy, as in the case, shows in its files' times. Towers use that since KA37, and it is still to be tried for hosts.

## Test

`tests/cases`, case V9.
