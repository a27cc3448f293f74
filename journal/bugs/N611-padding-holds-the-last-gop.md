# N611: If a multiplexer pads on after the pictures end, the last second is lost and not counted

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Null packets followed 200 pictures over UDP. 175 went, and after SIGTERM none was counted.

**Cause.** Any byte showed that the encoder was running. And the closing account left out what `send` still held.

**Fix.** Only packets of pictures or sound show that an encoder runs. When `send` is stopped, it counts what it holds.

**Cost.** If sound goes on without pictures, the last GOP still waits, and is counted at the end. A segment that is being planned at that moment is in no count.

**Test.** `PipedEncoder.HasStalledThoughItsMultiplexerPadsOn` and `Gathering.CountsWhatItHolds`.
