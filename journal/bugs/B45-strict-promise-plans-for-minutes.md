# B45: A promise of 99.9% with sizes that vary takes minutes to plan

Status: fixed
Found by: an independent tester of the recent fixes, who is a model. The fixes of U1 and N10 caused it together.

## How it showed

kestrel-arena with `promise = 0.999` and 60 different sizes took 259 s, in silence. 0.4.0 took 9 s.

## Cause

Each size gets a certificate for each promise, in each attempt at each choice of XOR rows. The paths of one grow as the failure
allowed shrinks.

## Fix

Promised layers stay dense once the covers, times the binding promises, over the failure allowed, pass a bound. It is the work of 64
covers and five promises at the default `plan_for`. The case now takes 6 s, as its dense code does.

## Cost

Phones decode such a run more slowly. Its budget is the same. Constant sizes at that promise, which the tester timed at 29 s for 6, are
unchanged, and the choice of codes still shows no progress.

## Test

`tests/cases`, case B45. Since [the law](../decisions/planning-by-the-law.md) these layers have XOR rows again, and no decoder is sampled.
