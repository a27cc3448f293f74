# V21: After the collectors are restored, a fetch turns a `kept` directory into `incomplete`

Status: open
Found by: an independent tester, who is a model. Its test is case V21 of `tests/cases`.

- Harm: the only good copy of a finished run is spoilt, and no command mends it. Promises: D12, D146.
- Steps: kill a host for 2 s in a run. Restore all collectors from an earlier backup, and fetch into the run's own directory.
- Figures: its 10 `down` rows become `in_doubt`. It does not show once a later run has aired.
- Cause: `Reporter::mark_if_forgotten` makes the towers report a mark for every host, and `find_gaps` doubts each gap up to it. But this directory had
  copied all that the collectors lost.
- Fix (not tried): let a directory record that it was whole, and ignore later marks.
