# K7: Two ledgers that disagree, and an empty third, leave a segment with no plan

Status: open
Found by: an independent tester of the journal and manual, who is a model.

## How it showed

Two ledgers of one generation hold different plans for a segment, and the third is empty. The rebuild leaves the segment
undecided.

## Cause

A confirmed value is in two ledgers. Here one of its copies is gone, and what is left is symmetric.

## Fix

No rule on these three disks can be right. Take ledgers with X, with Y and with nothing. In one history the empty one
held X, which was confirmed and aired. In the other it held Y. The disks are the same in both, so a rule that picks
either gives an aired segment a second plan in one of them. No plan is the only answer that keeps the promise of one
plan, and a tower that has the confirmed one on its disk still airs it.

I checked that proof again. It holds for the store, which opens with no other node running, but it speaks of the three disks alone. Others
do know: a tower while the segment is still to come, and the hosts' reports afterwards. The tower needs no help, since it airs what its disk has.
A fetch now [asks the reports](J223-tie-and-the-hosts-word.md), so a tie no longer costs an aired run its verdict. What stays open is a tower that lacks the plan,
which is off air for that segment. The other tower could settle the tie for it, but only by overwriting a key, and every
ledger's rules rest on keys being written once. That was not built. Nor were [digests of all plans](../decisions/plans-without-etcd.md), which would settle a tie, but must be made before air time.

Otherwise the cure is to keep the state from arising. Within a generation etcd gives a key one value, so a tie needs a ledger
that ranks a value under the wrong generation. A crash during a join did that, and no longer does: see
[J121](J121-join-cut-short.md). I then claimed that only damage to the generation itself could give a tie, and a tester found
another way, in a [salvage](B101-salvage-of-an-overruled-plan.md). These are the ways that I know to be left:

- Both ledgers are damaged, in the rows that hold their generation or so that a salvage cannot rank their values.
- Damage takes both a value and the `unsettled/` copy of the one that it replaced, and the salvage finds the old row.
- Two generations got one number. That takes the loss of every disk that knew the first, and wall clocks behind its number.

### An attempt

[This patch](../patches/ties-by-content.patch) settles a tie by what the values say. A value that is no plan of its own segment makes no claim. Of two that are, a tower takes the one that it would propose itself.

Case K7 then passes, but only because it plants another segment's plan, which no fault can put there: ledgers seal each value with its key.
In a true tie, which the unit test below plants, a tower got its own proposal with nothing to show that it was the confirmed one. So the patch was not kept.

## Cost

None.

## Test

`tests/cases`, case K7, is expected to fail. It plants another value in one ledger and wipes a second.
`StoreTest.ASegmentThatTheLedgersCannotSettleGetsNoPlanAndLosesNeither` plants the state, and shows that both values are
kept.
