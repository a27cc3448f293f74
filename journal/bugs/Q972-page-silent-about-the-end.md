# Q972: the page never said that the broadcast had stopped

Status: fixed

Found by: an independent tester, a model.

**How it showed.** 30 s after the end it still showed the last segment's line.

**Cause.** The line changed only with a report.

**Fix.** The warning of silence goes to the page too.

**Cost.** None that was measured.

**Test.** `test_the_page_plays_on_after_a_restart_of_the_receiver_and_tells_of_the_end` in tests/cli/test_live.py.
