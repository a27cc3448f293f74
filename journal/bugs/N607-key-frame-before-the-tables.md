# N607: A key frame before the first tables costs its GOP

Status: open

Found by: an independent tester, a model.

**How it showed.** The first PAT and PMT came after the third picture. 25 pictures were lost, and 22 were counted.

**Cause.** The demuxer neither keeps nor counts the packets of a PID that it does not know yet.

**A fix to try.** Keep a bounded number of packets until the tables come. It was not tried.

**Test.** The case in tests/cases/live/test_inputs.py.
