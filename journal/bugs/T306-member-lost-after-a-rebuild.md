# T306: The loss of one member just after a rebuild shuts the operator out

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

- Harm: `stop` and `report --list` fail while that member is away. Promises: D24, D137.
- Steps: restart all members with over 1,000 plans, and kill one as soon as they serve.
- Figures: the other two still say "being rebuilt" after 35 s, and should serve within 4 s.

## Cause

The older plans are filled in by turns, which wait for the dead member. Every request of the operator demanded that none was unfilled.

## Fix

Only requests that read, write or delete such plans wait now. All other keys are complete before a generation opens. The count of a run's plans takes each unfilled segment for one,
so it is never too low, and no run passes for collected too early.

Two ledgers do not finish the older plans alone: the third may have the only copy left of one, as in [P9](P9-two-members-wait.md).

## Cost

Those older plans cannot be fetched until that member is back, with any disk. Meanwhile `--list` counts too many for a run that had gaps.

## Test

`tests/cases`, case T306.
