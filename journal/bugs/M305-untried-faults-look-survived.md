# M305: A green `kept` does not say that the scenario's faults were not tried

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

`simulate examples/bad-day.toml` looked as if it had survived six faults. An event after the run's end was alike.

## Cause

A verdict told only of what happened. Nothing held that against the scenario.

## Fix

The headline counts the faults that the run's log lacks, and the events that touch no segment. The page's badge is then amber. Going
by the log also finds a rehearsal's faults that came too late, or whose supervisor did not answer, which `run` only printed as it went.

`incomplete` was not chosen: every outcome is known, and stored runs keep their verdict.

## Cost

Without a log, only the faults after the run's end are counted.

## Test

`test_a_verdict_is_not_green_beside_what_it_did_not_try` and `test_a_rehearsal_tried_only_the_faults_that_struck` in
`tests/cli/test_report_page.py`.
