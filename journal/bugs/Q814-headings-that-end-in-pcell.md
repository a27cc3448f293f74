# Q814: Headings that end in "(PCell)" are refused one by one

Status: fixed
Found by: an independent tester, a model.

- Showed: A walk test's export was refused 18 times in a row, each time for one more column that "may name another cell".
- Cause: Any heading that ended in `cell` was taken to name cells, and a refusal named only the first.
- Fix: A bracket that the SINR's own heading has too says nothing of a column, so `PCI (PCell)` is still doubted and `RSRP (PCell)` is not. One refusal lists all such columns, with one `where`.
- Not chosen: Passing over columns of finely varying numbers. An MCS is as whole as a cell's number.
- Test: Case Q814.
