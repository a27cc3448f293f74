# N802: Negative delays in a table all read as none

Status: open, with no case
Found by: an independent tester, a model, at 2a1556ce. It showed three times of three, and its control was right.

With N801's delays as `seq,delay_ms`, from clocks that differ by -400 ms, and a fade of 200 ms in each 3,170, 156 of 290 segments are in time. At +400 ms all are.

`mark_delays` clamps at zero, where it should count from the least. Before 62d5c37a a note said that the column was not read. No fix was tried.
