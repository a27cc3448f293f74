# X5: A refusal blames the wrong group

Status: fixed
Found by: an independent tester of misuse and odd input, who is a model.

## How it showed

A group with `corrupt = 0.01` could never be served, and `limiting_group` named another, which had four mild
spots.

## Cause

The hopeless promise was marked by doubling its price, and the prices of a group are added up.

## Fix

Its price is multiplied by one more than the number of promises, so it outweighs all the others together.

## Cost

None.

## Test

`tests/cases`, case X5, and `Budget.TheHopelessGroupLimitsHoweverManySpotsAnotherHas`.
