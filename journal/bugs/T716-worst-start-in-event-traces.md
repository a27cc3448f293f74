# T716: With traces in planned events, the worst start falls below its bound and the promise

Status: fixed
Found by: an independent tester, who is a model.

- Showed: Four planned events replayed a trace with one outage. The worst phone had a bound of 99.51%, and got 98.0%.
- Cause: A trace's bound is a mean over a pass. It was scaled by the part's share of the run, though the worst start meets all of a pass's failures
  within the part.
- Fix: Every start is walked through the part's own segments, and the printed bound adds up the worst of each part. The plan holds each part to
  `plan_for` over a pass, and that sum to `promise`: the events share the margin between the two by their lengths. Holding each part's worst start to
  `plan_for` would allow no miss in an event of under 200 segments. Where the trace is the group's own, the bound allows for the worst start, but the
  parts are certified one by one.
- Test: case T716.
- Cost: Slots, where several events replay traces.
