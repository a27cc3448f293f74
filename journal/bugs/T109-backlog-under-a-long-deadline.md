# T109: With a long deadline, phones miss after their host's cut has been excused

Status: open, with no case
Found by: an independent tester, who is a model.

- Harm: misses that the cut caused count against the share. Promises: D7, D8.
- Steps: with `deadline_ms = 3000`, `--fit` and a core for each host, cut a host off for 7 s.
- Figures, on c1d3c1c7: about 1,100 present phones `missed` over three cuts, in 2 of 2 runs. With a deadline of 1 s none did.
- Likely cause: the backlog opens several blocks at once. `Receiver::until_due` counts waves from the nominal opening, so all are due together.
- No fix has been tried. It has no case, since it needs a full crowd on a quiet machine. It was not reproduced on later code.
