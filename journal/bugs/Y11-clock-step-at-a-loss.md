# Y11: A step of the clock beside a loss becomes an outage

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: One lost packet lasted an hour, where the clock had been set ahead.
- Cause: Any missing number made the whole silence around it a slow outage.
- Fix: A gap explains a silence only if at most eight others are as long, and the silence is under 30 s beyond it. Otherwise it is refused as any silence is, with `skips` and `"!none"`.
- Cost: A step of under 30 s beside a rare gap is still an outage. A sender that slowed down gives the same file, and the plan errs on the large side.
- Test: `tests/cases`, case Y11. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
