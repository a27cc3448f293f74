# T702: Fixed bearers suit one planned event, and ruin another

Status: fixed
Found by: an independent tester, who is a model.

- Showed: A free choice of modes asked for 3,298 slots where one mode needs 357. T806 is the same with two groups: 984 for 251.
- Cause: `settled_for_events` took the modes of the event that needs most in its own best modes.
- Fix: `try_rival_bearers` nominates each single mode, and mixes that the tables prefer over all parts and sizes. Each that may win is certified on
  every part.
- Test: case T702.
- Cost: More searches with fixed bearers. A single mode is not tried if the tables expect it to lose by over 10%.
