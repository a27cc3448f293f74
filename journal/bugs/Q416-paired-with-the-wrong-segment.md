# Q416: renditions were paired with the wrong segment

Status: fixed

Found by: an independent tester, a model.

**How it showed.** With segments of 200 ms, and B-frames in the top rendition alone, each change of quality repeated or skipped three pictures.

**Cause.** FFmpeg shifts the times of showing by the reordering, here 112 ms, so the key frame before was nearer.

**Fix.** Two key frames are as near as the nearer of their two times: of showing, and of decoding.

**Cost.** None that was measured.

**Test.** `GatheringShortSegments.PairsRenditionsWhoseReorderingShiftsThem`.
