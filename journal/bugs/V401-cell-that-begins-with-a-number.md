# V401: A cell such as `700 MHz` hides an empty cell in an aligned table

Status: fixed
Found by: a model's test of 11b067f0.

- Showed: under `Band Row SINR Note`, the row `700 MHz  21  9.0` was read as 21 dB. The plan had 40 slots for a need of 274.
- Cause: the check of [V320](V320-name-with-a-blank.md) doubted a blank only after a word, to spare logs of numbers.
- Fix and cost: those of [V400](V400-empty-cell-before-the-reading.md). In a table that is aligned with its headings, any lone blank can be inside a cell.
- Test: `tests/cases`, case V401, and `TableShape.AnAlignedRowIsNotShiftedEitherWay`.
