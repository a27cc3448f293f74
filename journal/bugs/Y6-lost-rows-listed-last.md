# Y6: An outage at the start vanishes if its rows come last

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: A probe listed its unanswered packets after the others, and `where` lost the first 150.
- Cause: Rows that were left out counted only if they stood where their numbers belonged.
- Fix: They are placed by their numbers alone, and judged together with those that were left out for the same cells. See [Y10](Y10-other-cameras-numbers.md).
- Cost: None is known.
- Test: `tests/cases`, case Y6. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
