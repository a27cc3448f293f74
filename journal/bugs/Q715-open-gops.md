# Q715: open GOPs gave wrong pictures after each miss, without a word

Status: fixed

Found by: an independent tester, a model.

**How it showed.** 8 of 200 pictures were wrong after two misses.

**Cause.** `send` did not check what the manual asks for.

**Fix.** In 673c98f4, it warns of them with the options that close them. Such input still goes, and its first pictures after a miss are still wrong.

**Cost.** None that was measured.

**Test.** `Cutting.NamesTheCureForOpenGops`.
