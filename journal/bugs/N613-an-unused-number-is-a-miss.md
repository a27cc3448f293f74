# N613: `receive` counts an unused segment number as a miss

Status: open

Found by: a model, as it fixed other bugs of live video.

**How it showed.** After a stall or a restart, `send` leaves numbers out. `receive` reports each with `rendition: 0` and `loss: 1`, though nothing was sent
under it.

**Cause.** Numbers follow the clock, and no packet says which were left out. So a receiver cannot tell that from a fade.

**A fix to try.** Let each segment name the one before it, within its signed bytes. It was not tried.

**Test.** The case in tests/cases/live/test_reception.py.
