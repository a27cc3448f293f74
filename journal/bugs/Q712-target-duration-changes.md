# Q712: the playlist changed its target duration

Status: fixed

Found by: an independent tester, a model.

**How it showed.** With segments of 1,500 ms it went from 1 to 2, which RFC 8216 forbids.

**Cause.** It followed the longest entry so far.

**Fix.** It is set once from `segment_ms`, and clips are joined only while they stay within it.

**Cost.** A segment that is far too long, of which `send` warns, now exceeds the target.

**Test.** `HlsPlaylist.KeepsItsTargetDuration`.
