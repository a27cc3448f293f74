# O24: `report --cluster --wait 0` sometimes copies no report

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed
9 of 180 such fetches of a whole run were `incomplete`.

## Cause
The wait ended before its first look, so it was never extended for what the collectors held.

## Fix
The collectors always get one round, and what they offer is copied to its end: see [O6](O6-fetch-gives-up-on-slow-link.md) and
[O14](O14-stopped-operator-blames-nodes.md).

## Cost
Such a fetch takes up to 3 s if a collector is away.

## Test
`tests/cases`, case O24.
