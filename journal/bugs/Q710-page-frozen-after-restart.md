# Q710: after `receive` restarted, an open page stayed frozen (also Q971)

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Chromium showed no picture for 78 s, under a healthy line.

**Cause.** The timestamps went back, and hls.js stood still with no error. The page began anew only after an error.

**Fix.** The page begins anew whenever five entries have come and no picture was shown, whatever the cause.

**Cost.** The picture stands for some eight seconds.

**Test.** `test_the_page_plays_on_after_a_restart_of_the_receiver_and_tells_of_the_end` in tests/cli/test_live.py.
