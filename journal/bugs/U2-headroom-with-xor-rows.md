# U2: A group at its printed `headroom` falls well below 99%

Status: fixed
Found by: an independent tester of what a user is told, who is a model.

## How it showed

Kestrel Arena at 4,000 slots said that pitch-side keeps 99% up to a loss of 0.728. There it got 95.66%.

## Cause

That of [U1](U1-xor-bound-is-false.md). A headroom takes at most eight batches, so often none of them had its
XOR rows judged, and the figure was that of an ideal code.

## Fix

As U1. We had feared that a headroom would need every doubtful path decoded, which we put at a minute. It
does not: most of the rows' failures can be counted from what peeling leaves. The script's eight groups now
get 99.02% to 99.16% at their headrooms.

## Cost

Printed headrooms are lower, and true: 0.667 for that group. For time, see U1.

## Test

`tests/cases`, case U2. `Audit/WithXorRows` tries each headroom on real decoders.
