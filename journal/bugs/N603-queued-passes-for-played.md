# N603: `receive` reports segments that its player never got

Status: fixed

Found by: an independent tester, a model.

**How it showed.** The player paused after 74 of 250 pictures. All ten segments counted as handed on, with their usual delay.

**Cause.** The fix of Q408 counted a segment once the output had queued it.

**Fix.** It counts once its last byte is written, and `delay_ms` includes the wait for its first.

**Cost.** While a player is paused, the statistics wait for it. Bytes in the pipe count as handed on.

**Test.** The case in tests/cases/live/test_reception.py.
