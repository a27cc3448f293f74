# Y4: Damaged frames count as received

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: Frames with `radiotap.flags.badfcs` set counted as received, if more packets were missing altogether.
- Cause: A flag was doubted only if its heading had one of ten stems, and only by its number of rows.
- Fix: The list is turned round. Any column of two cells, or of one usual cell, that keeps coming back to them may be a mark, unless its heading is known to be harmless. Nine marked rows are enough. Beside flags, a column that speaks of damage must say the same of all arrivals.
- Cost: A harmless flag under an unknown heading needs `"!none"`.
- Test: `tests/cases`, case Y4. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
