# T405: One damaged record changes a gone host's rows in other segments

Status: fixed
Found by: an independent tester, a model.

## How it showed

One flipped bit in a tower's record of segment 7 turned 50 rows of segments 1 to 5 from `gone` into misses `in_doubt`.

## Cause

`LostHosts` rules on a whole silence from a few segments. It was given a damaged one as if nobody had reported it, and nothing noted that.

## Fix

If any segment that it consulted is damaged, the outcomes that rest on it are unreported, as for all other evidence.

## Cost

Such damage costs the rows of every lost host, and not only of the one concerned, until a fetch mends the file.

## Test

`test_damage_to_one_segment_changes_no_row_of_a_host_that_is_gone` in `tests/compat`.
