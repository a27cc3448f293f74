# Q413: the page froze when the sound stopped

Status: fixed

Found by: an independent tester, a model.

**How it showed.** After the rendition with the sound was cut, the page showed 0 pictures in 15 s.

**Cause.** hls.js waited for sound, with no error.

**Fix.** That of [Q710](Q710-page-frozen-after-restart.md).

**Cost.** None that was measured.

**Test.** `test_the_page_plays_on_after_a_restart_of_the_receiver_and_tells_of_the_end` in tests/cli/test_live.py.
