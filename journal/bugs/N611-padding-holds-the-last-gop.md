# N611: If a multiplexer pads on after the pictures end, the last second is lost and not counted

Status: open, with no case

Found by: an independent tester, a model.

**How it showed.** Null packets followed 200 pictures over UDP. 175 went, and after SIGTERM none was counted.

**Cause.** Any byte showed that the encoder was running. And the closing account left out what `send` still held.

**Fix.** None has passed its tests yet.
