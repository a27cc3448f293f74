# Q804: if every frame had the flag of random access, `send` cut between key frames

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Of 140 pictures that were handed on after two misses, 94 were true.

**Cause.** The flag of random access was the only sign of a key frame.

**Fix.** The flag is no longer read for video. A key frame is an IDR or IRAP picture, or an intra picture behind a recovery point, a sequence's
parameters or a GOP's header.

**Cost.** Video with intra refresh and no key frames is now refused, since no segment of it plays alone.

**Test.** `OtherMuxer.FlagsEveryPicture` in tests/live/send/other_muxers_test.cpp.
