# KA27: Three schedules' margins were not counted again with waves

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: S480 turned waves on in three schedules, just before the release. Their margins were not counted again.
- Sources: S480.
- Tried: Nothing is recorded.
- Fix (not tried): Run each many times beside load.
