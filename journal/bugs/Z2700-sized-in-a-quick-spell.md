# Z2700: A crowd that `--fit` sized in a quick spell misses in a slow one

Status: fixed
Found by: `bench/crowd-trial`, on 32 vCPUs.

## How it showed

One run of three missed 786,541 outcomes of 846,000 phones in five minutes, which is 3,100 in a million. It was `kept`.

## Cause

A rented machine's speed changes in spells of tens of seconds, and the trial takes a third of a second. `--fit` left a large machine room for phones that cost 18% more than in the trial.
They have cost a third more. [Full machines](../decisions/full-machines.md) has the measurements. That run was not kept, so its own cause is inferred from later ones.

## Fix

From 32 cores on, `--fit` takes 75% of the room, where it took 85%. Machines of up to 8 cores are sized as before.

## Cost

An eighth of the crowd on a large machine. A crowd that is given with `--phones` is still accepted up to 92%, and needs a machine that keeps its speed.

## Test

`Sizing.ACrowdThatWasFittedInAQuickSpellKeepsPaceInASlowOne`.
