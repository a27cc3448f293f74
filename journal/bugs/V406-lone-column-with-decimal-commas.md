# V406: A lone column with decimal commas is refused, with no cure

Status: fixed
Found by: a model's test of 11b067f0.

- Showed: `SINR` above `9,0` and `12,7` was refused with only "has 2 cells for 1 columns".
- Cause: the message did not say that a comma had parted the cell.
- Fix: it names the comma, and says to put the cell in quotes, which then reads.
- Why it is still refused: the same bytes are a table of two columns whose second has no heading. `9,14` may be 9 dB with a CQI of 14. So the first script,
  which wants the file read, still fails.
- Cost: none.
- Test: `TableShape.ACommaTooManyIsNamed`.
