# V322: A last column of names is refused if some are all digits

Status: fixed
Found by: a model's test of 608dc9c5.

## How it showed

Under `tech SINR cell`, the row `LTE 17 4021` was refused after rows such as `LTE 18 A4DF`.

## Cause

The fix of [V320](V320-name-with-a-blank.md) took a number in a last column of words for a shifted cell.

## Fix

That guess is deleted. Passing only a word that stands alone in other rows was not tried: `East` may stand beside `East 2`.

## Cost

What it caught now belongs to [V365](V365-empty-cell-that-leaves-no-mark.md).

## Test

`TableShape.AFullLogIsRead`.
