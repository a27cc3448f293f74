# Q503: A chain's headroom in burst_ms is packet_slots times too long

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: `gilbert_elliott = { p = 0.002, r = 0.05 }` in packets of 4 got a headroom of 723 ms. Fades of half that length broke the promise.
- Cause: the chain steps with each subframe, but its mean fade was counted in packets' times. A planned event's fades had the same slip.
- Fix: both ask `PacketSpan::step_ms`.
- Cost: none.
- Test: case Q503.
