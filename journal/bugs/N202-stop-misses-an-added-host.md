# N202: `stop` leaves a fault on a host that its `cluster.toml` lacks

Status: open
Found by: an independent tester, a model, at 673c98f4.

A run has paused a host from `add-hosts`. Somebody whose `cluster.toml` is older calls `stop`, which exits 0. The host stays paused.

`stop` dials the supervisors of the listed nodes only. The registry knows the others, but the operator's follower runs on a thread of its own, and does not say when it has heard them all.
Dialling whoever it knows by then would work only most of the time, so we did not. The fix left to try is to wait for the registry's first answer, and then dial up to `hosts_heard_of()`.

Case N202 shows it.
