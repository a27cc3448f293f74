# N1: With `protect = "group"`, `min_budget` breaks the promise on a stepped channel

Status: fixed
Found by: an independent tester of the planner, who is a model.

## How it showed

With steps that nearly alternate and sizes that vary by 2%, a group got 96.50% at its `min_budget` of 158.

## Cause

Where sizes vary, a mean was certified on the six phases that the search steers by. The search found slots
that suit those six.

## Fix

The run's certificate takes the stretches of [N7](N7-unseen-phase-and-offset.md), each at its own weight.
They take turns and are not drawn at random, and one that no round has met counts as failing. That also
holds for the spots and seats of a mean.

A fresh random phase for each round would be unbiased and simpler. But a bad phase fails a whole batch, and the
margin for unseen failures allows only for single paths.

## Cost

164 slots for the script. Such a plan takes about twice as long to find.

## Test

`tests/cases`, case N1. `Audit/FewBadPhases`, whose seed 0 fails without it.
