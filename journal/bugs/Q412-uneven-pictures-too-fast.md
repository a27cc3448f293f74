# Q412: imported video with uneven pictures played too fast

Status: fixed

Found by: an independent tester, a model.

**How it showed.** 7 s of a video that stood still for 600 ms of each second played in 2.8 s.

**Cause.** A clip ended one mean step after its last picture.

**Fix.** `import` cuts no segment before its frame ends, so a clip lasts at least until then. What a late cut adds is taken off the next.

**Cost.** None that was measured.

**Test.** `Unpacking.TheLastPictureOfAnImportedSegmentStandsUntilItsEnd`.
