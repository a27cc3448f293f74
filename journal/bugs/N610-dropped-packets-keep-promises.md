# N610: A segment whose packets `send` dropped is reported as sent

Status: open

Found by: an independent tester, a model.

**How it showed.** `send` stood still for 0.6 s, and a receiver missed that segment. Its line had all its packets and `keeps_promises: true`.

**Cause.** The line was written when the packets were queued.

**Fix.** None has passed its tests yet.

**Test.** The case in tests/cases/live/test_reception.py.
