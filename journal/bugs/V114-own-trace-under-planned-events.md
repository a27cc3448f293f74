# V114: On a group's own trace, an accepted plan with planned events has a bound below the promise

Status: fixed
Found by: a model's reading of the planner, after [T716](T716-worst-start-in-event-traces.md).

- Showed: with eight events, `plan` gave `feasible` beside a worst phone of 95.5%.
- Cause: the bound added up the worst start of each part. A phone has only one start in its own trace, and meets each outage once in a pass.
- Fix: where that sum misses `plan_for`, each start is walked through the plans of all parts together. That gives 99.5%. In a run shorter than the
  trace, the frames that it meets are luck, as they are without events.
- Weighed: sharing the margin among the parts, as for an event's trace. That would charge one outage in every part, and refuse plans that hold.
- Limit: the parts are still accepted one by one. If their plans failed at different outages, the bound could be below `promise`. We have no such scenario.
- Cost: one more sweep of the trace for each part. Plans are unchanged.
- Test: case V114.
