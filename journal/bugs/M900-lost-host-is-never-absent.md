# M900: A host that is taken away with its disk can never be absent

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

One host of ten got SIGTERM, and a machine with an empty disk took its place 4 s later. Every reported outcome reached its target. The run was `incomplete`
after the whole of `--wait`, and `broken` after a write-off.

## Cause

Only a host's own disk could prove it absent.

## Fix

Others prove it `gone`, or it says goodbye. [Lost hosts](../decisions/lost-hosts.md) has the rule.

## Test

`tests/cases`, case M900, the schedule `hosts_lost_for_good` and the three after it, and the properties `Losses.*`.
