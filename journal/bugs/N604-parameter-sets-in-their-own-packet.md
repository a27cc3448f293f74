# N604: Parameter sets in a PES packet of their own cost the first GOP

Status: open, with no case

Found by: an independent tester, a model.

**How it showed.** The delimiter, the SPS and the PPS had no PTS, and the next packet had the slice and its PTS. 25 pictures were lost, under a false cause.

**Cause.** Since de27dab2, a picture took only the times of the packet in which its first byte was.

**Fix.** None has passed its tests yet.
