# Y25: "Latency median 1 ms" is taken for the viewer's delay

Status: fixed
Found by: a model's review of 491e7f72.

## How it showed

That row was the time from a segment's last slot to its decode. Nothing gave the delay that a viewer has, which is 2 to 3 s with segments of 1 s.

## Fix

The row is now "Decode time". The terminal and the report's first screen give the viewer's delay, and the JSON has it as `delay_ms`. `latency_ms` keeps its name.

A segment is gathered for its own length, is sent in its frame, and must be decoded `deadline_ms` later. So its first picture waits `2 x segment_ms + deadline_ms`, and
its last one a segment less. We give only the larger figure, since a player that starts each segment at its deadline shows every picture that late.
It follows from the settings, and leaves out the encoder's and the screen's own delays.

## Test

`tests/cli/test_report_page.py`, `test_the_viewers_delay_is_told_and_no_decode_is_called_latency`.
