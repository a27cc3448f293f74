# Z210: A reading from before a guest's decode could confirm it

Status: fixed
Found by: a model's reading of f0bf2547. No release had it.

## Cause

A host saves a draft as a turn ends in which one of its own phones missed. For that it lowered its record of the segment's last decode to that of its own phones,
since a draft has no guests. If the segment was finished, nothing raised the record again. Guests decode after the host's own phones.

So a reading of the clock from between the two confirmed the guests. Had the machine then stood still with its clock, a late guest would have counted as on time.

## Fix

The draft is judged on a copy of that record.

The same reading found that a guest's garbled result passed for the radio's, and so could undo its home's timely decode. It now counts as a crash.

## Tests

`StandInRunTest.SoDoesOneThatDecodesAfterOwnPhonesWhoseMissesMakeADraft` and `StandInPoolTest.AGuestWhoseResultNoPhoneCanHaveHasCrashed`.
