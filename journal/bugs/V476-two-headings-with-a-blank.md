# V476: An aligned table is misread if two headings have a blank

Status: fixed
Found by: a model's test of f58e7a67.

- Showed: under `Time  Block  Row  SINR (dB)  RSRP (dBm)`, the row's number was read as its SINR. The plan had 40 slots for a need of 274.
- Cause: the fix of [V404](V404-heading-with-a-blank.md) let only one word of the headings be flush with no cell.
- Fix: words that one blank parts are also compared as one phrase. A row of three or more phrases is aligned if each is flush with a heading's.
- Cost: [V400](V400-empty-cell-before-the-reading.md) has the count of ragged tables that are refused.
- Test: `TableShape.ABlankInAHeadingShiftsNoColumn`.
