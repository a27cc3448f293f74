# N606: An input whose first PMT has only sound is refused

Status: open

Found by: an independent tester, a model.

**How it showed.** The next PMT added H.264 at once, and FFmpeg played it all. `send` said that it had no video.

**Cause.** That complaint is fatal before the first segment, and comes with the first table.

**A fix to try.** Refuse only once a segment's worth of sound has come with no video. It was not tried.

**Test.** The case in tests/cases/live/test_inputs.py.
