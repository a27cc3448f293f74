# Y7: Pieces of one walk are taken for spots

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: Twelve files whose numbers and times ran on lost the outages between them.
- Cause: `joined` was false unless it was given.
- Fix: If half of the neighbouring files run on, within 3,000 numbers or a minute, `joined` must be given either way.
- Cost: Spots that were recorded less than a minute apart need `joined = false`. Pieces with neither numbers nor times show nothing.
- Test: `tests/cases`, case Y7. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
