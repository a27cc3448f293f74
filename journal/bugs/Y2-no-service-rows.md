# Y2: Seats without service are dropped

Status: fixed
Found by: a model's test of 491e7f72.

- Showed: A fifth of a walk said `NO SERVICE` beside an empty SINR, and the plan still claimed a coverage of 95%.
- Cause: Every row without a SINR was taken for a place where nobody had measured.
- Fix: Seats have `empty` and `skips`. A table is refused until `empty` is given if another column has a cell that only such rows have, or if 24 of them come in a run, or if `where` leaves them out. The same holds for a SINR that is always 0 under one word, or that stays above −10 dB beside "no service" in English.
- Cost: Scattered empty cells with nothing beside them to tell are left out as before, with a note. A logger that writes no row needs `skips`, which nothing asks for: a survey pauses too.
- Test: `tests/cases`, case Y2. [The decision](../decisions/rows-that-are-no-readings.md) has the options.
