# V113: A low mean over a range of losses is too high

Status: fixed
Found by: a model's check of the planner's figures.

- Showed: 38.4%, where the integral is 37.0%.
- Cause: `reach_over` refined until its doubt was small beside the mean failure, however large that was.
- Fix: a failure counts as at most 10% there. With 20%, one mean was still 0.3 points off.
- Cost: more phones are evaluated where a layer fails often.
- Test: case V113.
