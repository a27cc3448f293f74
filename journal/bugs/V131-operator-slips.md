# V131: A freeze of under 50 ms goes unseen if the operator shares it

Status: fixed
Found by: a model's reading of [J204](J204-fifty-milliseconds-late.md).

## How it showed

With segments of 20 ms and 10 ms to decode, a host and the operator froze with their clock for 45 ms. Every segment around it was on time.

## Cause

A tower follows an operator that slips by up to 50 ms, since it cannot tell that from its own clock running fast. So run time stands still too.

## Fix

The operator already takes the towers' time if they are over 50 ms ahead. It now does so from 5 ms, if both have just said so. That is the most by which receivers stop short of a deadline.
The towers must not have followed it first, so they follow a lag of over 5 ms only once it has lasted 0.4 s. The operator asks them whenever anybody asks it.

The freeze is too short to be a pause, so the decodes that it made late are in doubt, as in J204.

Adding the tower's lead to the operator's reading fails on paper. Within a second the tower has followed, and the next reading confirms the same decode.

## Cost

By reading: if both towers' clocks gain over 0.5% on the operator's, run time follows them, where it used to from 5%. A tower that alone gains 2.5% to 5% can now get a whole slip ahead before it follows.

## Test

Case V131, which passed 7 times of 7 and failed twice of twice on 0.7.0. `OperatorsLagTest.FollowsABriefFreezeOnlyIfBothTowersShowIt` and `Vote.ATowerFollowsAnOperatorThatSlipsOnlyOnceThatHasHadTimeToAsk`.

## What remains

With one tower dead, or frozen too, nothing tells such a freeze from the other tower's running fast. The members could vote, but the operator does not ask them the time.
