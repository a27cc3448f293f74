# B221: A frozen tower overrides the operator's reading if the way to it is slow

Status: fixed
Found by: an independent tester of the verdict, who is a model.

## How it showed

All that went to a machine with a tower and a host took 0.9 s longer. It froze with its clock for 0.4 s, and five late segments counted as on time.

## Cause

An answer that is slow on its way back gives wide bounds, which agree with a clock that stood still. Since [C34](C34-slow-way-to-the-operator.md), the tower took that agreement as leave to give its own bound.

## Fix

Only a prompt answer vouches for a tower's clock, be it the operator's or a second's. Prompt means that it agrees, and is later than the clock expects by no more than
the peer's quickest round trip and 50 ms. A flat 50 ms would let no distant member second anything.

If the operator's answers are not prompt, the tower gives the newer of its seconded reading and the operator's bare one. The bare one alone would
bring C34 back whenever the operator's link slows both ways.

## Cost

A tower asks its peers at every beat while the operator's answers are slow.

## Test

`tests/cases`, case B221. `ClockEstimate.AnswersThatWereHeldUpDoNotVouchForATowersOwnClock`.
