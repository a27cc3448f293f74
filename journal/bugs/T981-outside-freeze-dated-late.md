# T981: A host that is frozen from outside gets the wrong time and length

Status: open
Found by: an independent tester, who is a model. Its test is case T981 of `tests/cases`.

- Harm: the list of faults is wrong. The outcomes are right.
- Steps: stop a host of a local run with SIGSTOP at 11.6 s, for 5 s.
- Figures: page and text say "unreachable at 14.51 s for 2.18 s", and charge a segment to "No known fault".
- Cause (not traced): the spell seems to begin when the operator gives the link up, and not at the host's last word.
- No fix has been tried.
