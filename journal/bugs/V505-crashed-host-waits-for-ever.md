# V505: Beside a lone tower, a crashed host never plays again

Status: fixed
Found by: a model's test of bc0a8031, which had caused it.

- Showed: the operator, one tower and the store were lost. The other tower froze with its clock for 0.3 s, and a host then crashed. It waited to the run's end, and its phones were `missed`.
- Cause: the fix of [V414](V414-kill-before-the-correction.md) waited for a correction or a reading, and a lone tower can give neither.
- Fix: the wait also ends once the clock that it is told has reached the true time at which the wait began. The crash's gap is then as long as with a right clock.
- Not built: a fixed limit. A freeze that is longer than it would hide a part of the gap again.
- Cost: such a host resumes later by the length of the freeze.
- Test: `StartAfterAFailureTest.WithNoReadingItWaitsUntilThatClockHasReachedItsStart`. The first script passed 3 times of 3.
