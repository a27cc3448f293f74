# N303: At under four pictures a second, a rendition that is one picture behind never goes

Status: fixed

Found by: an independent tester, a model.

**How it showed.** With three pictures a second and the top rendition 340 ms behind, it missed all 11 segments. e09af1e2 sent it.

**Cause.** An encoder counted as stopped after 250 ms with no byte, whatever the time between its pictures.

**Fix.** The silence must also last for two of the leader's pictures.

**Cost.** With slides, one segment waits longer for an encoder that has stopped.

**Test.** `Gathering.WaitsForSlidesThatAreAPictureBehind`.
