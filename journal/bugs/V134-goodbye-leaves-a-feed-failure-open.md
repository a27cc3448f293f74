# V134: A goodbye just after a short cut leaves the host in doubt

Status: fixed
Found by: a run of CI.

## How it showed

Case KA1 failed CI at 773f661b. Its host was back in touch 1.32 s after the cut began, and its marks show a feed failure from segment 5 to the run's end.

## Cause

A failure begins once a slot has been due for 1.3 s. The host left before the next bundle, so nothing ended it.

## Fix

No failure begins for a host that is leaving. Without the cut, it would have been gone by then.

## Cost

None.

## Test

`tests/cases`, case V134.
