# M302: The manual's recipes for `mode_loss` plan for far too little

Status: fixed
Found by: a study of radio inputs, made by a model.

## How it showed

Under fading, plans made by them failed 7 to 100% of blocks where 0.5% was planned. The claim that the smallest budget "is right
either way" was false with `coverage`.

## Cause

`mode_loss` is independent from slot to slot, and linear over its range. Fading is not the one, and an error curve not the other.

## Fix

Both recipes and the claim are withdrawn. The manual says what `mode_loss` assumes, and asks for a trace of each mode.
[A mode's losses under fading](../decisions/modes-under-fading.md) has the figures.

## Cost

A link budget alone no longer gives a scenario for a fading signal.

## Test

None: the program did what its input said.
