# Y22: After Ctrl-C, a fault is said to have cost nothing

Status: fixed
Found by: a model's review of 491e7f72.

## How it showed

Both towers were killed at 6 s for 30 s, and the run was interrupted at about 9 s. The terminal and the page said that each kill cost "nothing".
In another such run, segments 0 to 7 were all reported, and the page gave the length as 7 s.

## Cause

A cost is made of harmed outcomes, and the end of a run that was cut short is no harm. So "no harm was seen" was printed as "there was none".
The same held where one host's reports were missing for any other reason.

The length left out `Verdict::cut_short`, which are the segments that no host *owes*. That includes the last one reported.

## Fix

`faults_lacking_results` tells whether any outcome is missing from a fault's time: from the first deadline after it struck, to the feed's lead after its end.
Such a fault's cost is "not known", or "perhaps more" beside what is known, and its bar is not grey. The JSON has `results_missing` beside `cost`, which is as it was.
Charging the missing end to the fault was the other way, but that would blame a fault for the user's Ctrl-C.

The page's length and the terminal's "it lacks segments" now come from one function.

## Test

`tests/results/verdict/missing_results_test.cpp`, `tests/web/report_page_test.cpp`, and `test_a_fault_whose_results_are_missing_did_not_cost_nothing` in `tests/cli/test_report_page.py`.
