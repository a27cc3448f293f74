# N302: A lagging rendition that stops costs the others its lag

Status: fixed

Found by: an independent tester, a model.

**How it showed.** The top rendition was 1.6 s behind, and fell silent. Two seconds were in no rendition.

**Cause.** The gatherer then gave all that it held at once, and the pacer skipped all but the last.

**Fix.** That of Q402 in de27dab2: only the encoder's own timing decides what is skipped. The tester's script passes with it.

**Cost.** The wait becomes delay, which drains.

**Test.** `GatheringThroughOutages` in tests/live/send/gatherer_test.cpp.
