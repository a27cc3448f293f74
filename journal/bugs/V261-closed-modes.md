# V261: `plan` does not say that the limit on packets closed a mode

Status: fixed
Found by: an independent tester, a model.

## How it showed

It found no budget, and advised longer segments. No release had this.

## Cause

V115 closed modes in silence.

## Fix

A note names each such mode, the limit and the cure. Where a mode is closed to a layer that the limiting group needs, the refusal advises no
longer segments, which would close more.

## Cost

At first the refusal left out long fades: [V324](V324-closed-mode-hides-fades.md).

## Test

Case V261.
