# V477: One odd row turns off the check of an aligned table

Status: fixed
Found by: a model's test of f58e7a67.

- Showed: a table like [V400](V400-empty-cell-before-the-reading.md)'s also had a row with two empty cells. All its shifted rows were then misread, and the plan had 193 slots for a need of 274.
- Cause: a table counted as aligned only if every row was.
- Fix: most rows are enough.
- Cost: V400 has the count of ragged tables that are refused.
- Test: `TableShape.AnAlignedRowIsNotShiftedEitherWay`.
