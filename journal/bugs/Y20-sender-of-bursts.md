# Y20: A sender of bursts makes short fades long

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: ffmpeg sent 27 packets every 178 ms, and fades of 40 ms were replayed as 238 ms. `fit` said that it did not read the times that it followed.
- Cause: A burst samples the channel once, and the replay spread its packets over the pause. The note listed every column but the packets'.
- Fix: The file is refused if its bursts are 50 ms or more apart, and a quarter of its losses take a third of a burst to about two. `"!none"` accepts the harsher replay. The note leaves the clock out.
- Cost: No reading gives the 40 ms: samples that are 178 ms apart do not hold them. `interval_ms` is still needed beside times, since it tells their unit.
- Test: `tests/cases`, case Y20. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
