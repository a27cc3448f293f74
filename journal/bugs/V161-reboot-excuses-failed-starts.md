# V161: A reboot turns a host's failed starts before it into time `down`

Status: open
Found by: an independent tester, a model.

## How it showed

A host's starts failed for 6 to 8 s, until its machine rebooted. The run was `kept`, with `slowest_resume` 1. Without the reboot it is `broken`.

## Cause

The word that failed starts leave is dropped if it is of another boot.

## Fix

None was tried. Let the supervisor tell the collectors, or the successor mark another boot's word.

## Cost

None.

## Test

`tests/cases`, case V161, which is expected to fail.
