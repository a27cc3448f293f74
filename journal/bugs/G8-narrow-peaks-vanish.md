# G8: At a phone's width, "Need against the budget" drops peaks

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

Three of the 11 shed peaks of `full-match.toml` had a red mark and no bar.

## Cause

600 steps share about 230 pixels. Areas are drawn with sharp edges, so a bar that covers no pixel's centre is not drawn.

## Fix

Every mark over time is at least 1.2 pixels wide, and so high for the part of a need that is over the budget. The strips of misses, the layers and the
slowest decodes dropped steps in the same way. Where steps share a pixel, the worse one lies on top.

## Cost

On a narrow screen a bad step looks up to three times as long as it was.

## Test

`test_no_peak_or_miss_is_too_narrow_to_be_drawn_on_a_phone` in `tests/cli/test_peaks.py`.
