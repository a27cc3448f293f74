# T712: `risk` misses a move that lies within a planned event

Status: fixed
Found by: an independent tester, who is a model.

- Showed: The risk was 0.008, and 16 of 100 seeds were broken.
- Cause: `under_events` made a shorter run of the event's sizes. The moves kept their times, and fell off its end.
- Fix: A part keeps the run's length, sizes and moves, and names its own segments in `Scenario::part`.
- Test: case T712.
- Cost: None.
