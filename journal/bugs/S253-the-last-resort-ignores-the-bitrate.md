# S253: Where every plan for the bitrate fails, the bitrate gets no weight at all

Status: fixed
Found by: the planner's audit, once the planner could spread until 50 ms before the deadline.

## How it showed

With varying sizes, three modes and a trace under shared fades, 117 slots carried 31.43 kbit/s and 119 only 30.73.

## Cause

At 119 slots, the certificate found one promise at 1.7 times what it allows, where the tables expected 0.007 times. Prices that are settled by such tables
stay next to nothing, and all twelve attempts failed alike. The planner then took the plan for the promises alone, which starves the top layer.

## Fix

From that plan, it keeps the prices and gives the bitrate a weight, in up to four falling steps. The first that passes is taken. 119 slots now carry 31.36 kbit/s.

## Cost

Up to four more certificates, only where all others have failed.

## Test

`Audit/SlowMotley.ScenarioKeepsAllThatThePlannerClaims/1`, unchanged.
