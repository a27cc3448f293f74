# V261: `plan` does not say that the limit on packets closed a mode

Status: fixed
Found by: an independent tester, a model.

## How it showed

It found no budget, and advised longer segments. No release had this.

## Cause

V115 closed modes in silence.

## Fix

A note names each such mode, the limit and the cure.

## Cost

The refusal's general advice on fades still follows.

## Test

Case V261.

## Still open, with no case

The refusal still advises longer segments, after the note that gives the true cure.
