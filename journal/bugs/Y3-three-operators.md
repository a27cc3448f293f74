# Y3: Several networks or cells are pooled

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: Three operators in one drive gave 45 slots for a need of 310.
- Cause: Seats had no `where`, and no other column was looked at.
- Fix: Seats have `where`. A column is refused until it is picked or vouched for if its heading names a network, a cell or a band. In a log with times, so is any column of up to eight values that take turns, or whose words differ at one time.
- Cost: Up to 2% of the rows, or four, may be another cell's. Networks in blocks under a heading of unknown words are still pooled, since a survey's blocks look the same.
- Test: `tests/cases`, case Y3. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
