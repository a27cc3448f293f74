# N311: A stall of the input drops the rest of its GOP

Status: open

Found by: an independent tester, a model.

**How it showed.** A pipe stood still for 1.6 s within a picture. 23 pictures never went, and a part of one went as whole. e09af1e2 lost none.

**Cause.** The fix of [Z1801](Z1801-stalled-input-holds-its-last-segment.md) took any stall for the input's end.

**A fix to try.** Send the rest of the GOP as a segment of its own, which only a receiver that has the first part may play. It was not tried.

**Test.** The case in tests/cases/live/test_inputs.py.
