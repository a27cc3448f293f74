# T808: With a range of losses on top of the SINR, `--seats` and `seat_share` are wrong

Status: fixed
Found by: an independent tester, who is a model.

- Showed: 256 of 500 seats were far from what `simulate` gave them.
- Cause: Each seat had its own SINR, but the mean over the whole range of losses.
- Fix: Each range is cut down to the seat's own placements. The report's curve over the SINR takes the placements of the nearest seats.
- Test: case T808.
- Cost: None.
