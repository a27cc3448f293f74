# T982: The report of an interrupted run blames the hosts

Status: open
Found by: an independent tester, who is a model. Its test is case T982 of `tests/cases`.

- Harm: a true `incomplete` with a false reason.
- Steps: interrupt a local run of 30 s after 12 s.
- Figures: it says "Length 30 s", lists all hosts as having fallen short, charges the unplayed segments to "No known fault", and advises a write-off.
- The cause was not traced, and no fix has been tried.
