# N603: `receive` reports segments that its player never got

Status: open

Found by: an independent tester, a model.

**How it showed.** The player paused after 74 of 250 pictures. All ten segments counted as handed on, with their usual delay.

**Cause.** The fix of Q408 counted a segment once the output had queued it.

**Fix.** None has passed its tests yet.

**Test.** The case in tests/cases/live/test_reception.py.
