# Y12: Late packets at the start are refused as two streams

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: The first 230 packets came 250 late, and the walk was refused.
- Cause: A number more than 100 below the lowest so far was taken for another count.
- Fix: The count begins at the lowest of the first rows' numbers that lead up to the first row's, with no gap of 100.
- Cost: With such a gap it is still refused, and the refusal offers `first`.
- Test: `tests/cases`, case Y12. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
