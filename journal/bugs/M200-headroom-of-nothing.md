# M200: `plan` says that a group keeps 99% up to a loss of 0, where it gets 0.1%

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Under `--best-effort`, a group whose `mode_loss` alone broke its promise had a headroom of `0.000` and `0.0`.

## Cause

A search that found nothing gave 0, which it had never tried. The same 0 stood for a true limit below a loss of 0.001, or below a sixteenth of the fades.

## Fix

A headroom is a value that was seen to keep the promise. The search goes on down to the least loss of the model, and to 1/4,096 of its fades.
If that fails too, the text says `none will do`, and the JSON has null and names the key. The text rounds down.

The other searches whose results are printed were read too: `video_headroom`, the offers of a refusal, the one stream and the overhead from which simulcast wins.
Each already tries its result, or tells its lower end apart.

## Cost

A group that nothing can save takes a second search.

## Test

`Headroom.IsNoNumberWhereNoValueKeepsThePromise`, `Headroom.IsFoundFarBelowThePresentValue`, and `test_a_group_that_no_loss_can_save_has_no_headroom`.
