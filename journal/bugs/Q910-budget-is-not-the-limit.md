# Q910: `send` advised a larger budget where none helped

Status: fixed

Found by: an independent tester, a model.

**How it showed.** With `coding.packets = [40]` it said so at any budget.

**Cause.** The warning knew one limit.

**Fix.** It names `coding.packets` where those are given.

**Cost.** None that was measured.

**Test.** `test_a_segment_that_is_too_large_keeps_its_lowest_rendition` in tests/cli/test_live.py.
