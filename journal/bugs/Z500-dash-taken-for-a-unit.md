# Z500: A first seat without a SINR is taken for a row of units

Status: fixed
Found by: the files that were made up for [Y2](Y2-no-service-rows.md).

- Showed: under `Time;Zustand;SINR`, the first row was `09:00:00;kein Netz;-`. It and every later row with a dash vanished, with no note.
- Cause: a dash may stand for no unit, and rows that repeat the units are those of joined logs.
- Fix: a row with a time is neither units nor a remark, and only a word can repeat a unit.
- Test: `tests/cases`, case Y2.
