# Q812: if no frame had the flag of random access, `send` found no key frame

Status: fixed

Found by: an independent tester, a model.

**How it showed.** H.264 with an IDR frame each second was refused.

**Cause.** The flag of random access was the only sign of a key frame.

**Fix.** That of [Q804](Q804-every-frame-flagged.md).

**Cost.** None that was measured.

**Test.** `OtherMuxer.FlagsNoKeyFrame` in tests/live/send/other_muxers_test.cpp.
