# N6: `risk` is far too low where phones lose the same packets

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

Under shared fades alone with GF(2), `risk` was 0.009 and 19 runs of 120 broke. Where losses alternate it was
2 in a million, and 12 of 40 broke.

## Cause

All phones hear the same rows. The risk allowed for a bad draw by a formula that took the losses of two phones
as independent, so it missed the phones that lose the same packets.

## Fix

Two phones fail on one dependency when a phone that heard the packets of both would. So sampled paths of two
and of three phones are merged, under one path of the shared fades, and a clump is matched to those moments.
That needs no list of channels. A large clump has two sizes, since how many phones it takes is itself a matter
of chance. Both ideas are from commit a9fce7b. The two cases now say 0.13 and 0.21, and the aims buy spare
packets where the budget has them.

That commit put XOR rows into the moments by an estimate that was no proof, which we left out. We first kept a
run dense if two phones on a trace lose the same packets with a chance above 1 in 256. That rule went when
every layer that is promised on a trace became dense. Alternating chains stayed dense already.

The interval of a verdict had the same fault: [J43](J43-interval-where-phones-lose-alike.md).

## Cost

No budget of an example changed.

## Test

`tests/cases`, case N6, and `tests/core/planner/evaluation/bad_draws_test.cpp`. The two tests of the old
formula moved there with their limits.
