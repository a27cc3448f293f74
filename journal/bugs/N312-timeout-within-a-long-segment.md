# N312: `receive --timeout` ends a healthy broadcast of long segments

Status: fixed

Found by: an independent tester, a model.

**How it showed.** With segments of 6 s, ample FEC and `--timeout 5`, it ended after the first.

**Cause.** Only a packet whose signature was checked showed life, and the decoder checks none that it does not need.

**Fix.** Any packet of a segment that a signature has vouched for shows life, until that segment's deadline.

**Cost.** A stranger can put off the timeout until that deadline.

**Test.** `Playing.APacketThatIsNotNeededShowsLifeUntilItsDeadline`.
