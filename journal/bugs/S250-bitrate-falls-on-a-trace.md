# S250: On a trace, one more slot may carry less video

Status: fixed
Found by: an existing test, once the planner could spread until 50 ms before the deadline.

## How it showed

With 8 source packets on a bursty trace, 20 slots carried 4.088 kbit/s and 21 only 4.058. An earlier commit lost 11% from 19 slots to 20.

## Cause

There were two. The tables chose the shortest spread that seemed as good as the longest. Where its certificate then asked for more
packets, nobody compared the two again.

And a plan that passes with slack gets another attempt, to turn that into bitrate. If that one missed, the third was more cautious than the first, and replaced it.

## Fix

If the certified plan carries less than the tables expect of the longest spread, that spread is certified too, and is taken if it carries more. Of two plans that
pass, the first stays if it is richer and reaches its aims.

| Slots | 17 | 18 | 19 | 20 | 21 |
|---|---|---|---|---|---|
| kbit/s before | 2.560 | 3.803 | 4.022 | 4.088 | 4.058 |
| Now | 3.801 | 4.020 | 4.060 | 4.088 | 4.090 |

## Cost

One more search for prices wherever a shorter spread is chosen, and a second certificate where the tables misjudged it. Each budget still has its own luck on a trace.

## Test

`test_every_budget_from_the_smallest_is_accepted_and_bitrate_does_not_fall` and `test_a_later_attempt_does_not_replace_a_richer_plan` in `tests/cli/test_plan_claims.py`.
