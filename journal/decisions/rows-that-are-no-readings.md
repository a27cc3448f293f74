# Rows that are not what they seem

## The problem

At 491e7f72, thirteen kinds of file from real tools were misread or wrongly refused: Y2 to Y8, Y10 to Y13, Y20 and Y21.
In most, the file said what a row was, in a column that nobody had named: no service, another operator, a bad checksum, a late time.
The reader already had 5,682 lines and 18 keys, and was to gain neither.

## The options

| Option | Result |
|---|---|
| Accept only CSV with fixed headings and stated units | Not built. A review put it at 2,400 lines and 7 keys. Every user would convert files by hand, and the mistakes above would move into those scripts, unseen. It also breaks scenarios of 0.7.0. |
| Add each tool's words to the lists | Not built. [It failed before](tables.md). Of the nine marks in case Y4, three are not in English, and one is a bit in a hexadecimal word. |
| Judge a column by how it behaves, and keep lists for what is harmless | Chosen. An unknown word then costs a refusal with its key, and no longer a wrong plan. |

## The rules

| Rule | It ends |
|---|---|
| Seats are rows like a trace's, with the same code for `where`, `empty` and `skips` | Y2, Y3, and the long table of several quantities |
| A cell that only the rows without a reading have is a mark, whatever it says | Y2 |
| Values that take turns in time are sources | Y3 |
| A column of two cells, or one usual cell, that comes and goes is a mark | Y4 |
| A packet was sent before those with higher numbers arrived | Y5 |
| A row's place is its number, wherever it is listed | Y6, Y10, Y12 |
| What happens often explains nothing: a common gap is no cause of a silence | Y11 |
| Files that run on, and sizes with a beat, have a second reading | Y7, Y8 |
| Samples cannot show what is shorter than their distance | Y20 |

For Y20 we wanted the true length from the times. It is not in them. Fades of 40 ms meet bursts that are 178 ms apart one at a time, and so
would fades of 4 ms that came ten times as often. So the file is refused.

For Y11, a silence far beyond its missing numbers could always be refused. But a sender whose own link is down does slow to a
five-hundredth, and such logs are read today. So the gap's rarity decides, up to 30 s.

## Where the lines came from

The fixes took the folder to 5,934 lines. We had expected dead rules to pay for them, and turned off each of 464 conditions in turn, against the unit
tests and cases that reach it. About 120 went unnoticed. They were the new rules, limits, refusals that the commands' tests reach, and
single lines. Next to nothing could go, so the lines came from writing things once:

- Aligned tables between blanks had gutters, phrases and a trust in the headings. One question replaces them: does the cell stand where the aligned rows have that column?
- A column's numbers, steps, tally and turns are the table's, in place of a loop in each guard.
- One search finds the turns that `sent` covers, one the sums of rows, and one the turn of a counter. One vocabulary says which fate a heading names.
- About 90 lines were the preambles of files that joined the file whose job they shared.

The rule for blanks was tried on 3,000 generated tables that it had not been mended on, a third of each kind.

| Rule | Shifted rows misread | Full, aligned tables refused | Ragged logs refused |
|---|---|---|---|
| 491e7f72, in 169 lines | 17 | 0 | 7 |
| Most rows have a cell flush with the heading (on the 3,000 that it was mended on) | 4 | 0 | 72 |
| And their other cells are flush too, in about 105 lines | 2 | 0 | 21 |

A refusal has a cure and a wrong plan goes unseen, so we took the last.

## Cost

`fit` on 2,000,000 rows of five columns took 5.0 s of CPU for 4.6, and 240,000 seats 0.8 s for 0.4. Those are single runs on a busy machine.
The public logs that we have, three of seats, three of sizes and two of Wi-Fi, read as before.
