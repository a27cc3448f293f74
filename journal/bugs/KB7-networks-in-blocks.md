# KB7: Seats without a row or a reading are dropped, and networks in blocks are pooled

Status: open
Found by: a model's reading of this journal.

- Shows: Two networks in blocks, under a heading of unknown words, gave 45 slots for a need of 310. Seats with no service are left out, with a note, if their empty cells are scattered, and without one if they have no row.
- Cause: A survey's blocks of seats look the same as networks do, and a place where nobody measured the same as one with no service. [Y2](Y2-no-service-rows.md) and [Y3](Y3-three-operators.md) refuse the files that have some other sign.
- Fix: No further attempt has been made. Demanding `empty` for any empty cell would close that part, and would refuse files that e09af1e2 reads.
- Cost: A plan can come out too small.
- Test: Case KB7, which is expected to fail.
