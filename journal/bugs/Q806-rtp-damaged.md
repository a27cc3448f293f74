# Q806: MPEG-TS in RTP was taken, and damaged

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Up to 145 of 1,475 pictures were wrong, and the warning blamed the network.

**Cause.** The demuxer lost its step at each header, and could find a false one within it.

**Fix.** A piece that begins where a packet should, and is a header of RTP with whole packets behind it, loses that header. Packets of 192 and 204
bytes are read too.

**Cost.** None that was measured.

**Test.** `OtherMuxer.WrapsItsPackets` in tests/live/send/other_muxers_test.cpp.
