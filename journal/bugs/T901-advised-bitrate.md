# T901: Where sizes vary, the advice promises more bitrate than the video has

Status: fixed
Found by: an independent tester, who is a model.

- Showed: It promised 2,338 kbit/s of a video with 1,068. Its planned form promised 1,211.
- Cause: Fixed packets were judged on the largest sizes. With planned events, the part without them averaged over all segments, and so counted those
  of the events twice.
- Fix: The bitrate comes from a plan for the run's own sizes. Each part counts only the segments that it sends, also for `air_kbps`.
- Test: case T901.
- Cost: One more plan.
