# Q715: Open GOPs give wrong pictures after each miss

Status: open

Found by: an independent tester, a model.

**How it showed.** 8 of 200 pictures were wrong after two misses.

**Cause.** The first pictures of an open GOP rest on the one before. Since 673c98f4 `send` warns of such input, which the manual excludes, but it still goes.

**A fix to try.** After a gap or a change of rendition, leave out the pictures that are shown before the key frame, and count them. It was not tried.

**Test.** The case in tests/cases/live/test_reception.py.
