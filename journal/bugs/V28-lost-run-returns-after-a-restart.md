# V28: A run that the store has lost can take the air from a later one

Status: open
Found by: a model's reading of the journal. Its test is case V28 of `tests/cases`.

- The fix of [B260](B260-lost-run-through-a-restarted-host.md) left this.
- Harm: the later run ends early, and is `incomplete`.
- Steps: wipe all nodes but a tower that is down. Begin a run from a machine whose clock is behind the start of the lost one. Restart the site, that tower and a host first.
- Cause: the host has no run, and takes the lost one. Its higher serial then wins on every node. By reading, a member with the lost run in its ledger can do the same in a rebuild.
- Considered, and not built: a tower could refuse its peers' runs while the store names its own. But hosts follow the highest serial, and would stay with the lost run.
  They need a signed word that one run is later than another, whatever their serials.
