# Q980: the page's delay was not that of its picture

Status: fixed

Found by: an independent tester, a model.

**How it showed.** It said 2,552 ms when the picture was 23 s further behind.

**Cause.** The line was the receiver's.

**Fix.** The line says so, and the page adds how far its own picture is behind.

**Cost.** None that was measured.

**Test.** `test_the_page_plays_on_after_a_restart_of_the_receiver_and_tells_of_the_end` in tests/cli/test_live.py.
