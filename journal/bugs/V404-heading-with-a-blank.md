# V404: A blank in a heading and one in a cell shift a full table's columns

Status: fixed
Found by: a model's test of 11b067f0.

- Showed: under `Cell ID  SINR  Row  Band`, the row `301  9.0  21  LTE B20` was read as 21 dB. So was `East 21  9.0` under `Block  SINR (dB)`.
  The plan had 40 slots for a need of 274.
- Cause: the two blanks even out, so each row has the right width. The check of gutters gave up if no cell was flush with the column's heading.
- Fix and cost: those of [V400](V400-empty-cell-before-the-reading.md), whose rule no longer needs a gutter between every two headings.
- Test: `TableShape.ABlankInAHeadingShiftsNoColumn`.
