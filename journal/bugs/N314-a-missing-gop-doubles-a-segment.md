# N314: A GOP that the lowest rendition lacks can cost the top one two

Status: open

Found by: an independent tester, a model.

**How it showed.** The lowest file lacked one second, under a tight budget. The top one lost two, and the warning blamed its bitrate.

**Cause.** A step of up to 1.5 segments is no leap, so the GOP before the gap lasts two segments, and the top one's two GOPs become one.

**A fix to try.** End a GOP after its last picture if a segment or more is missing behind it. It was not tried.

**Test.** The case in tests/cases/live/test_inputs.py.
