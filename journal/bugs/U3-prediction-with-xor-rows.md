# U3: With XOR rows, `predicted` shows as little as a sixth of the misses

Status: fixed
Found by: an independent tester of what a user is told, who is a model.

## How it showed

A frozen plan of Kestrel Arena at a loss of 0.70 was predicted 99.726%, and got 98.363%.

## Cause

That of [U1](U1-xor-bound-is-false.md). The estimate was unbiased, but nearly all of its mass lay in rare decodes
that counted for hundreds of paths, so it was nearly always too hopeful.

## Fix

As U1. The script's three cases are predicted 99.817%, 97.391% and 88.269%, and get 99.812%, 97.407% and
88.300%. The plans differ from those of the report.

## Cost

See U1.

## Test

`tests/cases`, case U3. `Audit/WithXorRows`.
