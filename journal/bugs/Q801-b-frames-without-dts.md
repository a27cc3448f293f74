# Q801: B-frames with no DTS silently cost nine pictures in ten

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Of 200 pictures that FFmpeg shows, 17 came out.

**Cause.** Any step back in time passed for a restart of the encoder, and closed the GOP.

**Fix.** A picture is held against the start of its GOP, and not against the one before. If the decoding times of a GOP do not rise, they are made
from its sorted times of showing. See [the demuxer](../decisions/live-demuxer.md).

**Cost.** None that was measured.

**Test.** `OtherMuxer.ReordersPicturesWithNoDts` in tests/live/send/other_muxers_test.cpp.
