# G2: An event that lies after the run's end is said to have struck, and cost nothing

Status: fixed
Found by: an independent tester of the pages, who is a model.

## How it showed

`half-time.toml --segments 10` said "It struck concourse with up to 20% more loss. Nobody missed the target."

## Cause

The page took no misses for no harm, and never asked whether there was an outcome to miss.

## Fix

Such an event is called untried, and has no mark on the charts. One during which no struck phone is known to have been present, as on the live page
before its time, has an unknown cost, in the terminal too. "Nobody missed" now says that it speaks of the air alone.

## Cost

None.

## Test

`test_an_event_after_the_end_struck_nobody` in `tests/cli/test_report_page.py`.
