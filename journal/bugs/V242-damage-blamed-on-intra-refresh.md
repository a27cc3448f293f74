# V242: `import` names intra refresh first for a damaged file

Status: fixed
Found by: an independent tester, a model.

## How it showed

An MP4 with one frame of zeros was refused with "Intra refresh does that, and so does a damaged frame".

## Cause

One message served every piece that did not play alone.

## Fix

If the decoder refuses the whole file too, the message names the damage alone.

## Cost

One more decoding before such a refusal.

## Test

`test_a_frame_that_cannot_be_decoded_is_refused`.
