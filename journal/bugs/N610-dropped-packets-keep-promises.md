# N610: A segment whose packets `send` dropped is reported as sent

Status: fixed

Found by: an independent tester, a model.

**How it showed.** `send` stood still for 0.6 s, and a receiver missed that segment. Its line had all its packets and `keeps_promises: true`.

**Cause.** The line was written when the packets were queued.

**Fix.** The line is written after the segment's last packet. `packets` has only those that the network took, and `keeps_promises` needs them all.

**Cost.** A line comes a segment later, so a sender that is killed leaves none for what was on air. Such a segment's pictures are in no count, since FEC may
have saved them.

**Test.** The case in tests/cases/live/test_reception.py, and `Pacing.CountsWhatLeftOfEachSegment`.
