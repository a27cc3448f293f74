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

The state is also hard to reach. Within a generation etcd gives a key one value. So one of the ledgers must have died
while it joined a later generation, after it took that one's value and before it took its number, and both ledgers that
confirmed the value must be lost. A generation for each record would settle that case, at the price of a new format. It
was not tried.

## Cost

None.

## Test

`tests/bugs`, case K7, is expected to fail. It plants another value in one ledger and wipes a second.
`StoreTest.ASegmentThatTheLedgersCannotSettleGetsNoPlanAndLosesNeither` plants the state, and shows that both values are
kept.
