# M309: The live page stops at the verdict, and never shows the advice

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

After an event broke a `run`, the page said that the search had not ended, while `report.html` had its result.

## Cause

Since [L15](L15-advice-holds-verdict.md) the verdict comes first, and the page stopped polling at any verdict.

## Fix

The server marks a verdict whose advice is to come, and holds polls as it does on air. The page says that the planner is searching, and
goes on until the search has ended or is given up. If `run` dies meanwhile, the verdict stays.

## Cost

None.

## Test

`test_it_goes_on_from_the_verdict_to_the_advice` in `tests/cli/test_live_page.py`, and `LiveViewTest.SaysThatAdviceIsToComeUntilItEnds`.
