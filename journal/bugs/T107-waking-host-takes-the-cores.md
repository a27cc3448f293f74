# T107: A host that wakes from a pause makes other hosts miss

Status: open, with no case
Found by: an independent tester, who is a model.

- Harm: one host's fault changes another's outcomes. Promises: B7, D2, D3.
- Steps: run Kestrel Arena locally with the largest accepted crowd and 40 receivers to a host. Pause host 1 for 1.7 s, again and again.
- Figures, on c1d3c1c7: 170 to 1,700 phones of host 2 `missed` at 10 of 22 wakings, in 4 of 4 runs. With `--fit` it did not show.
- Likely cause: `Receiver::work` plays every overdue wave at once, in the other hosts' turns.
- Fix (not tried): space the overdue waves. Skipping them would bring C20 back, and a lower priority S321.
- It has no case, since it needs a crowd at the limit of a quiet machine. It was not reproduced on later code.
