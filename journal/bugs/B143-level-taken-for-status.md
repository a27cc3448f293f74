# B143: `rx_rssi` or `direction` may mark lost packets in a walk that shows its losses

Status: fixed
Found by: an independent tester of the recent fixes, who is a model.

## How it showed

Sound files were refused. The fix of L30 made this.

## Cause

The heading was searched for parts of words, such as the `rec` of `direction`.

## Fix

The rule for codes takes whole words. A signal level with few values is no code.

## Cost

None.

## Test

`tests/cases`, case B143.
