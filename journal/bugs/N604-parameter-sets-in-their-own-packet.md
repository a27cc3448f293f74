# N604: Parameter sets in a PES packet of their own cost the first GOP

Status: fixed

Found by: an independent tester, a model.

**How it showed.** The delimiter, the SPS and the PPS had no PTS, and the next packet had the slice and its PTS. 25 pictures were lost, under a false cause.

**Cause.** Since de27dab2, a picture took only the times of the packet in which its first byte was.

**Fix.** A picture whose own packet has no times takes those of a packet that begins with another of its headers, or with its first slice.

**Cost.** None that is known.

**Test.** `OtherMuxer.GivesItsParameterSetsAPacketWithNoTime` in tests/live/send/other_muxers_test.cpp.
