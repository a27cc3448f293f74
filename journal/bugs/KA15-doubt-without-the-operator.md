# KA15: Without the operator, the towers' faults leave decodes `in_doubt`

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

The operator was gone, and a tower was killed 1.1 s before the last deadline. The last segment's 400 decodes were `in_doubt`, and the run `incomplete`. With the tower alive it was `kept`.
By reading, towers that cannot hear each other do the same.

## Cause

A decode needs the word of each tower that may have outlived its deadline. That tower had recorded the run's last segment, so nothing shows that it did not.

## Why it is open

No evidence can be had. Had the tower been cut off in place of dying, while all other nodes then froze with their clocks, they would get the same bytes at the same readings.
So any rule that ends this doubt calls late decodes on time there. That would widen [V201](V201-freeze-beside-a-cut-off-tower.md) to a fetch that has all of both towers' records.

| Not built | Against |
|---|---|
| Take the word of a tower and all three members | It is [J320](J320-lapse-never-told.md) with one more member. |
| Ask for a tower's word only if a mark says that it outlived the last deadline | A fetch that comes before that mark believes a frozen tower. |

## Test

`tests/cases`, case KA15, which is expected to fail.
