# V230: Under a planned event with a range of bursty losses, `predicted` is too low

Status: fixed
Found by: the case T700, with seeds 5048, 5073, 5185 and 5189.

- Showed: 95.01% was predicted, and 99.52% measured.
- Cause: beside other fades, the plan gives every phone the worst loss of the event's range. That is a sound bound, but the prediction used it too.
- Fix: such a segment is predicted as one at an event's edge is, from paths that meet each event at their own seat. It gives 99.53%.
- Cost: up to 16 batches of paths for each such group and segment. A batch is cheaper than before, since it is judged once.
- Test: case V230.
