# Q421: one lost datagram ended a starting `send`, or cost an intact segment

Status: fixed

Found by: an independent tester, a model.

**How it showed.** The datagram in which a key frame began was lost. `send` asked for the `-force_key_frames` that was given, or dropped the whole GOP
before the loss.

**Cause.** The cutter saw no key frame for 1.5 segments, and took that for the encoder's setting.

**Fix.** The demuxer tells where packets are missing. After such a hole the GOP ends where its segment does, and goes on air. What follows is counted
until the next key frame.

**Cost.** A loss of just 16, 32 or more packets of a track shows in no counter.

**Test.** `OtherMuxer.LosesAKeyFrameAndWithItOnlyItsGop` in tests/live/send/other_muxers_test.cpp.
