# S161: A seat's mean loss is that of the sturdiest mode

Status: fixed
Found by: trying carriers with SINR and renditions, before any release had them.

## How it showed

With `sinr_db`, the `mean_loss` of bands and worst phones was too low. It could be that of a mode which was never sent.

## Cause

The mix of modes was used only for channels with `mode_loss` or `mode_trace`.

## Fix

It is used with `sinr_db` too.

## Test

`ModeMix.CountsWhatASeatsSinrLosesInEachMode`.
