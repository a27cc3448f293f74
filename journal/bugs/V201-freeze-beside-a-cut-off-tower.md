# V201: Without the operator, a freeze of every node but a cut-off tower's machine goes unseen

Status: open
Found by: a model's reading of the fix of [O60](O60-two-machine-back-end.md), and then on processes.

## How it showed

The operator was gone, and the machine of one tower and one member was cut off. All other nodes then froze with their clocks for 3 s. A fetch said `kept`.
If that machine still reaches one collector, the fetch says `incomplete`.

## Cause

A tower and two members confirm a decode unless the other tower's records show that it was on air.

## Fix

None is possible while that tower is out of reach. Take two histories:

| | The second machine | The others | Needs |
|---|---|---|---|
| A | Is cut off | Freeze with their clocks | Doubt, by the second tower's time |
| B | Loses power | Run on | `kept`, since the death of a tower and a member changes no outcome |

Each node within a fetch's reach gets the same bytes at the same readings of its clock in both. So any rule gives both one verdict, and `incomplete` is the bug O60.
We keep B's, which takes one fault. In A it hides no miss: the phones had their whole time to decode, and stood still with the only tower that they could hear.

A collector that does not share the freeze could see it, if collectors kept the time. They do not, and that was not built.

## Cost

A fetch after that tower is back can put those decodes in doubt.

## Test

`tests/cases`, case V201, which is expected to fail.
