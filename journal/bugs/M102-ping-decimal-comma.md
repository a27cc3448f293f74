# M102: The line that cuts a log of ping drops every reply that has a decimal comma

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

`time=4,001 ms` read as 15,000 of 15,000 lost, for 150.

## Cause

The `grep` kept the replies whose time it could read. All others became losses, as did those in another language.

## Fix

It keeps every line with a number and a TTL, unless the time after that has three digits or more. The recipe also sets `LC_ALL=C`.

## Cost

None.

## Test

`tests/cli/test_fit.py`, `test_the_line_offered_for_a_log_of_ping_keeps_its_prompt_replies_in_any_language`.
