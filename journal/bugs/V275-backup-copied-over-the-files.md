# V275: A backup that is copied over a host's files hides its misses

Status: fixed
Found by: an independent tester, a model.

## How it showed

As [V9](V9-rewound-to-the-start-of-a-cut.md), but `cp -a` wrote into the existing files. A `broken` run was `kept`, three times of three.

## Cause

The fix of [V270](V270-chown-passes-for-a-copy.md) went by a file's birth, which such a copy keeps.

## Fix

That fix is undone.

## Cost

V270 is open again.

## Test

Case V275.
