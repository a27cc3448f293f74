# O60: Without the operator, the death of one machine of a two-machine back end leaves all later layers in doubt

Status: fixed
Found by: an independent tester of the operator's tools, who is a model.

## How it showed

One machine had a tower and two members, and the other a tower and one. The operator ended once the run was on air, and the second machine died at 3 s. Every slot was aired and decoded,
but 3,200 of 4,000 outcomes were `in_doubt`, and the run was `incomplete`. Release 0.4.0 says `kept`. So does a fetch after that machine is back.

## Cause

It is the cost of [B228](B228-members-on-a-frozen-machine.md): two members at a tower's own address do not second it by themselves.

## Fix

We built a tower that gives such a reading to any asker at another address: [the patch](../patches/confirmed-deadlines-any-asker.patch). It trades a true `incomplete` for a false `kept`, and was not kept.
Each trial ran once.

| Trial | Without the patch | With it |
|---|---|---|
| This case | `incomplete`, 3,200 in doubt | `kept`, none in doubt |
| B228, with the tower killed before its network returns, as in [J320](J320-lapse-never-told.md) | `incomplete`, no late segment on time | `kept`, three late segments on time |

The fix of [J320](J320-lapse-never-told.md) made addresses needless. Any two members second a tower, and the verdict takes their word only if the other tower was off air.

## Cost

A machine that is cut off looks like a dead one. So a fetch that lacks the other tower's records believes the tower that it has, and a later fetch can turn those layers into doubt.

## Test

`tests/cases`, cases O60 and B228.

[V201](V201-freeze-beside-a-cut-off-tower.md) has what the cost can hide.
