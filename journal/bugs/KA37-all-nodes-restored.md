# KA37: After all nodes are restored, segments that aired read `off_air`

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA37 of `tests/cases`.

- The fix of [J301](J301-restored-with-the-towers.md) left this.
- Steps: back up every node on air. After the run, restore them all, and fetch anew.
- Figures: 16 more of 48 rows are `off_air` than in the run's own directory. The verdict is `incomplete`.
- Fix (not tried): the data cannot return, but those segments should be unreported. [V22](V22-restored-towers-prove-silence.md) probably has the same
  cause.
