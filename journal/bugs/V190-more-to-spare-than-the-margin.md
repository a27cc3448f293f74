# V190: The report gives a decode more time to spare than the whole margin

Status: fixed
Found by: an independent tester, a model.

## How it showed

Every phone needed a packet that came 230 ms before the deadline, and the page gave it 1,999 ms to spare.

## Cause

The page went by `decode_ms` alone. Under a spread a host plays a block before its air time is over.

## Fix

It takes the lesser of that and the margin less the slowest latency. Those are the two limits by which a decode counts. `decode_ms` stays as it was
stored, and the manual says what it measures.

## Cost

None.

## Test

`test_no_decode_has_more_to_spare_than_the_margin` in `tests/cli/test_report_page.py`.
