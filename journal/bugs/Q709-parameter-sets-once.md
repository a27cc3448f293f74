# Q709: if the parameter sets came only once, a late receiver never got a picture (also Q803)

Status: fixed

Found by: an independent tester, a model.

**How it showed.** GStreamer's H.265 has its sets only at the start. A receiver that joined after 4 s reported 7 segments as played, and FFmpeg could
decode none.

**Cause.** The flag of random access was taken to mean that a clip plays alone.

**Fix.** `PictureReader` keeps the latest set of each name, for every codec, and puts them before a key frame that lacks any. If none has ever come,
`send` says so.

**Cost.** Some 30 to 100 bytes in each segment of such an input. Of H.265, only one VPS and one SPS are kept at a time.

**Test.** `OtherMuxer.GivesItsParameterSetsOnce` in tests/live/send/other_muxers_test.cpp. Also `GaveItsParameterSetsBeforeTheStart`.
