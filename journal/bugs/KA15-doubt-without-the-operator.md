# KA15: Without the operator, the towers' faults leave decodes `in_doubt`

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: Without the operator, decodes stay `in_doubt` while the towers cannot hear each other, or if one dies in the last 3 s. It weakens D10.
  Both towers dead at the end do the same.
- Sources: docs/promises.md, 92b60041; J320; B125.
- Tried: Members second a tower.

## Why it is open

Both known fixes trade a true `incomplete` for a false `kept`. Neither was built.

| Fix | Against |
|---|---|
| Take the word of a tower and all three members | They can all freeze with the hosts while the other tower goes on, which is [J320](J320-lapse-never-told.md) with one more member. |
| Ask for a tower's word only if a mark says that it outlived the last deadline | A fetch that comes before that mark would believe a frozen tower, although it holds all the other's records. |

## Test

`tests/cases`, case KA15, for the tower that dies.

TO RUN: that case, which should show the bug, and its control.
