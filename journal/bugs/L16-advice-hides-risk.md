# L16: The page's advice for an event hides a risk of 8%

Status: fixed
Found by: an independent tester of the library and outputs, who is a model.

## How it showed

With 20 phones and 10 segments, 25 of 300 seeds broke under an advice that named no risk.

## Cause

The advice's risk was that of the channels without events. An event's was added only if it had shared fades, because an event's own fades
stand among the shared ones in the planner's model, where their risk would be far too high. But a small crowd at `plan_for` also breaks
the promise by its own bad luck.

## Fix

`web/event_risk` gives each struck group one risk for its whole run. Its chance of a miss is the mean over its segments, each at the rate of the
hardest channel that strikes it. The misses hang together as in the channel that has most of them, without the clumps of fades that only stand in.

| Option | Why not |
|---|---|
| Add the risk that each of the hardest channels has | It takes stand-in fades as shared, and every event as lasting the whole run. It also misses a small group whose channel a large group's covers. |
| Weight those risks by the events' segments | A risk is a tail, and does not scale with the time. The chance of a miss does. |
| Simulate the advice | 1% takes hundreds of runs. |

Events that are too brief to be planned for use up the margin, so they now count in the risk too.

## Cost

The case's advice has 194 slots, and 3 of 300 seeds break under it. Each candidate takes one more measurement for each channel.

## Test

`tests/cases`, case L16. `test_a_small_crowd_breaks_no_more_often_than_it_says` in `tests/cli/test_advice_page.py`.
