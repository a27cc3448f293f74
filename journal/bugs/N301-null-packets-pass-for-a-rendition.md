# N301: A rendition whose multiplexer pads on costs the others three seconds

Status: fixed

Found by: an independent tester, a model.

**How it showed.** The top input carried only null packets for 5.5 s. Three seconds were in no rendition.

**Cause.** The segments that piled up while `send` waited for that input were skipped as late.

**Fix.** That of Q402 in de27dab2: only the encoder's own timing decides what is skipped. The tester's script passes with it.

**Cost.** The wait becomes delay, which drains.

**Test.** `Pacing.TheSendersOwnDelaysCostNoSegmentAndDrain`.
