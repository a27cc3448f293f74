# V400: An empty cell before the reading shifts an aligned table's columns

Status: fixed
Found by: a model's test of 11b067f0.

## How it showed

Under `Seat Row SINR Height Note`, a row had no `Row`, and the note `standing area`. Its height was read as 25 dB. The plan had 141 slots for a need of 274.

## Cause

The check of [V320](V320-name-with-a-blank.md) looked only for a reading that had moved left, and never at the first column.

## Fix

A row is refused if the cell that would be read stands in another column on either side, and the table is aligned: some row is padded, and in most rows the cells are flush with the headings. They may be so word by word but for one of each, or phrase by phrase.

We generated 2,420 aligned tables with an empty cell and a cell with a blank, and 9,000 full ones, of which 6,000 were ragged.

| Rule | Misread | Full tables refused |
|---|---|---|
| V320's | 404 | 21 |
| Also if the cell read is flush with another heading, or either part of the name is a word | 41 | 33 |
| Also if all the row's cells but one are flush with a heading, and gutters part all headings (86b4cb7d) | 0 | 28 |
| The same without those gutters, which [V404](V404-heading-with-a-blank.md) lacks | 0 | 144 |
| The same, if all rows are so | 0 | 52 |
| Also if, in all rows, all headings but one are met (f58e7a67) | 0 | 39 |
| Both of those last two, and [only with padding](V475-plain-log-is-refused.md) | 0 | 34 |
| The same [in most rows](V477-one-odd-row.md), or [phrase by phrase](V476-two-headings-with-a-blank.md) | 0 | 48 |

We chose the last, which alone covers V404, V476 and V477: a refusal has a cure, and a wrong plan goes unseen. The second is in [a patch](../patches/tables-one-flush-cell.patch). The generator made no centred columns.

[A shorter rule](../decisions/rows-that-are-no-readings.md#where-the-lines-came-from) has since replaced it.

## Cost

27 more of the 6,000 ragged tables are refused, since they look shifted by chance. Quotes settle it.
Tables whose cells are not flush with their headings stay under [V365](V365-empty-cell-that-leaves-no-mark.md).

## Test

`tests/cases`, case V400, and `TableShape.AnAlignedRowIsNotShiftedEitherWay`.
