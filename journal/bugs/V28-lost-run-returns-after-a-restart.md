# V28: A run that the store has lost can take the air from a later one

Status: open
Found by: a model's reading of the journal. Its test is case V28 of `tests/cases`.

- The fix of [B260](B260-lost-run-through-a-restarted-host.md) left this.
- Harm: the later run ends early, and is `incomplete`.
- Steps: wipe all nodes but a tower that is down. Begin a run from a machine whose clock is behind the start of the lost one. Restart the site, that tower and a host first.
- Cause: the host has no run, and takes the lost one. Its higher serial then wins on every node. By reading, a member with the lost run in its ledger can do the same in a rebuild.
- Considered, and not built: a tower could refuse its peers' runs while the store names its own. But hosts follow the highest serial, and would stay with the lost run.
  They need a signed word that one run is later than another, whatever their serials.

## Why no rule can be right

Call the lost run L, the other M, and the tower T. Take two histories. T is down all through M.

1. L airs. All nodes but T are wiped. M begins, from a clock that is behind L's start. The site restarts.
2. M airs, and all nodes but T are backed up. All are wiped, and L airs. All but T are restored from that backup. The site restarts.

Every disk, serial and present clock can be the same in both, and neither run has ever met a trace of the other. But M is the later run in the first, and L in the second.
So whichever a rule chooses, in one of them an earlier run takes the air from a later one. The higher serial is right whenever the clocks were, so that stays.
Serials from the members' clocks would only change whose clock must be wrong. This is by reasoning: the second history was not run.
