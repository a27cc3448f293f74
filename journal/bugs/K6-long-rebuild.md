# K6: Nothing limits the plans of the current run, so a rebuild can pass its 15 s

Status: open
Found by: an independent tester of the journal and manual, who is a model.

## How it showed

By reading: 5,400 plans take 1.9 s, so about 43,000 would take 15 s. That is twelve hours of segments of 1 s. It then
showed with ledgers of planted plans of 600 bytes, once each, on four cores of a busy machine:

| Plans | A rebuild | A rejoin |
|---|---|---|
| 5,400 | 3.6 s | 0.9 s |
| 43,000 | 24.4 s | 9.0 s |

## Cause

A generation opens only when it has every plan, since a missing key could take a second one.

## Fix

None was built. Refusing longer runs would refuse what works. What is left to try: open the generation once the newest
plans are in, let the ledgers offer the older ones afterwards, and until then refuse commits below a mark. The mark is
needed, because a tower that does not know the time proposes from segment 0. Fetches would have to wait for it too, or
they would take a part for the whole.

## Cost

None.

## Test

`tests/bugs`, case K6, which is expected to fail. It plants the 86,400 plans of a day.
