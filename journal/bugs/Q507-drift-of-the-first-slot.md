# Q507: A packet takes the drift of its first slot

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: 5G Broadcast with `share = 0.1`, `drift_db = 5` and `drift_s = 0.1`, in packets of 6 slots that last 51 ms. The bound was 0.47%, and 2.9% failed in the reference.
- Cause: phones and planner dealt the spells by each packet's start.
- Fix: each subframe meets the spell of its own moment. A phone looks at single subframes only in the packets that straddle a spell's end. The planner's rows
  may overlap in time, so it steps back through the spells where a row begins before the last one has ended.
- Stored runs: new settings say `slot_by_slot`. Without it, packets meet the drift as they did.
- Cost: the slots that the promise truly needs. Plans in packets of one slot do not change.
- Test: case Q507, `PacketSpan.EachSubframeMeetsTheDriftOfItsOwnMoment` and `SeatPaths.MeetTheDriftOfEachSubframe`.
