# V80: With `shed_peaks`, the library's `cut_to_fit` leaves a foreseen peak whole, and `encode` then sheds a promised layer

Status: open
Found by: an independent tester, a model.

## How it showed

25,000 and 320,000 bytes came back uncut, and one of two promised layers was sent. One byte more is cut, and both are sent.

## Cause

The fix of T604 and T605 takes a foreseen size for certified. With `shed_peaks` that holds only for the run's mean.

## Fix

None was tried.

## Cost

None.

## Test

`tests/cases`, case V80, which is expected to fail.
