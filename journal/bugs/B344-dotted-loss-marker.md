# B344: A flag headed `loss.marker` passes for harmless

Status: fixed
Found by: an independent tester of the readers' fixes, who is a model.

## How it showed

`seq,dropped.after.retries`, as R renames such a heading, read 0 lost for 100 of 1,000.

## Cause

L79's fix judged only what follows a heading's last dot.

## Fix

The whole heading is judged. Only a known prefix, such as `rtp.`, `wlan.fc.` or `tcp.analysis.`, may come first.

## Cost

A harmless flag under another prefix needs `where` with `"!none"`.

## Test

`tests/cases`, case B344.
