# KA33: Duplicates just after an outage shorten it

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA33 of `tests/cases`.

- The fix of [F4](F4-negative-losses.md) left this.
- Figures: four rows of `250,0` and then one of `250,500` read as 750 lost, where 1,000 are.
- Akin, and not reproduced: A cut-off count of losses passes. Losses that a signal level marks are dropped if more are gaps. Times in whole numbers
  give no lengths without a known heading.
- Fix (not tried): Take the cautious reading, or refuse and name the key.
