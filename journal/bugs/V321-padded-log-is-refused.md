# V321: A full log with one padded field is refused

Status: fixed
Found by: a model's test of 608dc9c5.

## How it showed

A log written with `wlan0 %d %4d` was refused: `"wlan0 0" may be two cells`. So was one whose rows all end in a blank but for the last.

## Cause

The fix of [V320](V320-name-with-a-blank.md) doubted each row that had more blanks than another. Padding makes those too.
It also trusted any gutters between rows without their headings, which ragged rows of few shapes have by chance.

## Fix

Blanks are no longer counted. Gutters without the headings count only if some row is padded after the doubted word's place.

Of 700 generated full logs with mixed padding, this check refused 42. Without the count and the guess of [V322](V322-names-of-digits-are-refused.md)
it refused 13, and with the rule on padding 3.

## Cost

What these signs caught now belongs to [V365](V365-empty-cell-that-leaves-no-mark.md).
The 3 logs are still refused, since their gutters are those of an aligned table with an empty cell, as with `North 95` above `Southwest 96`.

## Test

`TableShape.AFullLogIsRead`.
