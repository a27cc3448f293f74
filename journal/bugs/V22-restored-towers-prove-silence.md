# V22: Restored towers and collectors turn segments that aired into `off_air`

Status: open
Found by: an independent tester, who is a model. Its test is case V22 of `tests/cases`.

- Harm: made-up rows blame the towers where outcomes should be unreported. The verdict was `incomplete` each time. Promises: D8, D11, D146.
- Steps: back up the collectors and towers on air, while all hosts are away by SIGTERM. After a later run, restore those five, and fetch anew.
- Figures: 32 of 80 rows are `off_air`. The run's own directory has none.
- Cause (by reading): a restored tower reports that its predecessor ended at the backup, and `segments_accounted_for` takes that for proof of silence.
  The hosts have erased the run, so no mark warns of the loss. [J301](J301-restored-with-the-towers.md) is akin.
- No fix has been tried.
