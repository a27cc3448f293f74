# M303: The verdict speaks of all phones, and counts only those within `coverage`

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

"No phone that was present missed it once", while 50 phones outside coverage missed 41%.

## Cause

[L60](L60-page-ignores-coverage.md) mended that sentence alone. The headline, an event's "Nobody missed the target", a fault's missed
targets, the worst phones and the chart of misses were alike, and so was an event's line in the terminal.

## Fix

Each says "within coverage". The first screen gives the others' share under any verdict, and a note says what leaves them out.

## Cost

None.

## Test

`test_no_sentence_speaks_for_the_phones_outside_coverage` in `tests/cli/test_report_page.py`.
