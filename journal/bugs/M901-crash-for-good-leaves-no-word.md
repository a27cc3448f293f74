# M901: A host that crashes and cannot start again is never `failed`

Status: fixed
Found by: the design of the rule for [lost hosts](../decisions/lost-hosts.md).

## How it showed

Its outcomes stayed unreported, and the run `incomplete`. Under the new rule they would have been `gone`, and the run `kept`.

## Cause

Only a successor reported how a process had ended.

## Fix

The supervisor reports it too, and keeps its host on the collectors' rolls for as long as it lives.

## Cost

Three more idle links for each host.

## Test

`tests/cases`, case M901, and `Losses.ByAHostsOwnFaultAreFailures`.
