# G9: Sentences that mislead

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

1. "80 in South stand and 3 more" meant three more groups.
2. "At other times they reached 100% or more."
3. A simulation that `corrupt` broke was told to look at its hosts' logs.
4. After `run` was killed, a refresh showed "on air" for 3 s.

## Cause

The first two are templates that did not fit every value. The third is U8's: every `failed` counted as the machines'. In the fourth, the copy that the
browser keeps waited for three failed polls, like a page that had been in contact.

## Fix

1. The other groups' misses are added up: "240 in 3 other groups".
2. "Or more" is left out at 100%.
3. Spoiled decodes count with the losses over the air, so the event is named, and the advice is the planner's.
4. A page whose first poll fails says `no contact` at once, in its title too.

## Cost

None.

## Test

In `tests/cli/test_report_page.py`, `test_a_fault_counts_the_misses_of_the_groups_that_it_does_not_name` and
`test_corruption_is_the_events_doing_and_not_the_hosts`. In `test_live_page.py`, `test_a_kept_copy_is_not_on_air_once_its_first_poll_has_failed`.
