# T706: A planned event's bitrate counts the phones in the wrong groups

Status: fixed
Found by: an independent tester, who is a model.

- Showed: `planned_events` said 358 kbit/s where the phones got 102.
- Cause: The groups were weighed by their phones over the whole run.
- Fix: They are weighed by their outcomes in the segments of that part.
- Test: case T706.
- Cost: None.
