# V13: A host whose supervisor can never start is `gone`

Status: fixed
Found by: a model's reading of the fix of [V3](V3-failed-starts-pass-for-down.md).

## How it showed

A host is killed with its supervisor, whose port is then taken. Every new supervisor ends at once, and the host is `gone` although its machine is there. That can give a false `kept`.

## Cause

Such a supervisor ends before it has dialled a collector. Under `--once`, the host's companion ends before its links have opened.

## Fix

Whatever the machine's failure, each waits until two collectors have it on the roll, for up to 1 s. A proof takes two collectors, so one of them has seen it.

## Cost

A start that fails takes up to 1 s longer while two collectors are out of reach. Between tries that are several seconds apart, the host can still be `gone`.
So can one whose supervisor cannot read its keys.

## Test

`tests/cases`, case V13.
