# Y10: Another camera's packets become an outage

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: With `where = { cam_index = 0 }`, the other camera's last 2,670 numbers counted as lost.
- Cause: One number that filled a gap made all rows that were left out lost packets.
- Fix: Rows that were left out for the same cells are lost packets only if more of their numbers fill gaps than meet arrivals. Rows of requests, such as `tx`, meet arrivals by nature. Another stream that counts on from this one's end is refused, with `first` and `sent`.
- Cost: That last file is refused and not read, since a second receiver of the same stream gives the same bytes.
- Test: `tests/cases`, case Y10. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
