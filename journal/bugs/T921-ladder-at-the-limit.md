# T921: `ladder` stops at the limit on packets, and calls that what the budget carries

Status: fixed
Found by: an independent tester, who is a model.

- Showed: Adding MCS 4 to MCS 20 turned 5,198 kbit/s into 2,760, with no note.
- Cause: A layer may have 10,000 packets in the smallest mode, and the search ended there.
- Fix: `ladder` ends with status 2 there, and names the bitrates, the limit and the mode to leave out. Since
  [V115](V115-smallest-mode-limits-every-layer.md), only a mode that the layer needs can end it.
- Test: case T921.
- Cost: Such a scenario gets no ladder until it is changed.
