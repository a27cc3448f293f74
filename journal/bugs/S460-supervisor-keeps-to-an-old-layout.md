# S460: A host that hangs is `gone`, if its `cluster.toml` has the collectors' old addresses

Status: fixed
Found by: reading, by a model that had not written the [registry](../decisions/registry.md), and then on the real programs.

## How it showed

The collectors ran at new addresses, which the back end's copies of `cluster.toml` had and the hosts' copies lacked. The hosts learnt them from a member, and played.
One then stood still for 27 s of 30. Its phones were `gone`, and the run was `kept`.

## Cause

A supervisor followed the registry as the operator does. It ignored every node that was where the registry's own file said, so it reached no collector, and kept its host on no roll.

## Fix

Only the operator keeps to its own file, since it may have tunnels. A supervisor or companion goes the ways of its host.

## Test

`Registries.TellASupervisorWithAnOlderLayoutWhatTheyTellItsHost`.
