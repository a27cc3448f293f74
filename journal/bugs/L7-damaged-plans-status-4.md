# L7: A damaged `plans.db` gives status 4

Status: fixed
Found by: an independent tester of the clients, who is a model.

## How it showed
With `plans.db` cut short, `report` and `explain` said that the machine had failed. The manual gives status 2.

## Cause
Only a plan that failed to parse became bad input. Damage that SQLite found did not.

## Fix
Both do. Damage can also hide a plan, so the first one that is not found has the file's structure checked.

## Cost
One check of `plans.db` for a run that lacks a plan.

## Test
`tests/cases`, case L7. `RunDirectory.DamagedPlansAreBadInputUntilTheyAreSalvaged`.
