# V475: A plain log is refused if its short headings line up by chance

Status: fixed
Found by: a model's test of f58e7a67, which had caused it.

- Showed: `time seq rssi` above `12:00:00 1000 -80` was refused as a shifted table. So were 4 of 617 generated logs.
- Cause: the fix of [V404](V404-heading-with-a-blank.md) took all rows being flush for proof of alignment. In a log of fixed widths, one chance holds for every row.
- Fix: the table must also have a padded row, and at most one cell of a row may be flush with no heading.
- Cost: a padded log of fixed widths can still line up by chance. [V400](V400-empty-cell-before-the-reading.md) has the count.
- Test: `TableShape.AFullLogIsRead`.
