# N805: Delays under 500 ms are left unread under headings such as `delay` or `lag_ms`

Status: open, with no case
Found by: an independent tester, a model, at 2a1556ce. It showed three times of three, and its control was right.

N802's table, with no offset and such a heading, gets only a note, and 156 of 290 segments are in time. The refusal for a column that may show late packets still begins at 500 ms. No fix was tried.
