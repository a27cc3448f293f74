# V131: A freeze of under 50 ms goes unseen if the operator shares it

Status: open
Found by: a model's reading of [J204](J204-fifty-milliseconds-late.md).

## How it showed

With segments of 20 ms and 10 ms to decode, a host and the operator froze with their clock for 45 ms. Every segment around it was on time.

## Cause

A tower follows an operator that slips by up to 50 ms, since it cannot tell that from its own clock running fast. So run time stands still too.

## Fix

None yet. The phones had their whole time to decode, so this hides no miss: they count as reached where they should be absent.

Adding the tower's lead to the operator's reading fails on paper. Within a second the tower has followed, and the next reading confirms the same decode.
Left to try: towers and members outvote a slip, and the operator moves its anchor.

## Cost

None.

## Test

`tests/cases`, case V131, which is expected to fail.
