# KB21: A crowd near the largest that `run` accepts can miss deadlines

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

At 80 to 82% of a machine, one kill cost up to 17,810 misses, and a busy neighbour 101,148, which made the run `broken`. [The allowance](../decisions/spare-room.md) for that is only in `--fit`.

[Claims now lapse](../decisions/claims-lapse.md), and a tester's pause and neighbours at 97% of the accepted crowd mostly held. One such run left phones out for three segments. Applying the allowance to acceptance too was not tried.
