# N608: A picture whose last datagram is lost goes on air as whole

Status: fixed

Found by: an independent tester, a model.

**How it showed.** The last seven packets of a key frame were lost. It was signed and played, and nothing was counted.

**Cause.** A hole just before the start of a unit was taken for a join of two streams.

**Fix.** Muxers fill a PES packet's last TS packet up with stuffing. At a hole, a picture of open length is whole only if its last packet had some.

**Cost.** About one whole picture in 90 leaves no room for stuffing. Just before a hole or a join, it is dropped and counted.

**Test.** `OtherMuxerWithAHole.LosesTheEndOfAPicture` in tests/live/send/other_muxers_test.cpp.
