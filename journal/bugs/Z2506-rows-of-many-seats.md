# Z2506: A row that stands for many seats is read as one

Status: fixed
Found by: [a model's test](../checks/files-plans-and-outputs.md) of 4a7bba9e.

- Showed: A histogram `SINR,Count` became 36 seats, one for each bin, and `Block,Seats,SINR` gave a block of 20 the weight of one of 2,000. Coverage was then of rows, with no note.
- Cause: The manual says that each row is a seat, and nothing checked it.
- Fix: The table is refused if a column of numbers that vary is headed seats, capacity or weight, or if it stands beside a SINR that steps evenly. `"!none"` reads it as before.
- Not chosen: Reading the weights. That needs a key, and the reader is to gain none.
- Cost: Blocks whose sizes stand under another word still count alike.
- Test: Case Z2506.
