# V172: After the operator has frozen once, a host's crash becomes `paused`

Status: fixed
Found by: an independent tester, a model.

## How it showed

The operator froze with its clock for 4 s. Later a host aborted. In 1 of 9 such crashes its gap was `paused`, and the run `kept`.

## Cause

The operator stayed behind for good. If it answered the new process first, that began in the past, and took its correction for a pause.

## Fix

The operator corrects its clock: see [V171](V171-frozen-operator-strikes-late.md). For the moment before that, see [V355](V355-host-begins-in-the-past.md).

## Cost

As there.

## Test

Case V172.
