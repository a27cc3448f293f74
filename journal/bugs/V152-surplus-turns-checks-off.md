# V152: `surplus` turns off the checks of counts

Status: fixed
Found by: an independent tester, a model.

## How it showed

With it, rows of −9999 or −1 and swapped columns read as no loss. No release had this.

## Cause

The fix of KA33 skipped both checks under that key.

## Fix

Both hold under it too.

## Cost

None.

## Test

`tests/cases`, case V152.
