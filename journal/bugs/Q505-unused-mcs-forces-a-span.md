# Q505: An MCS that is never used triples the smallest budget

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: NR in 5 MHz with `loss = 0.3` needed three times the slots with `mcs = [0, 14]` as with `[14]`, all at MCS 14.
- Cause: a span was dropped if any listed mode had no room for video in it, so MCS 0 forced long packets.
- Fix: the span stays, without that mode, by the same step that leaves Wi-Fi one rate. Of two spans that cost about the same, the one with more modes is taken.
- Cost: a few more estimates on narrow carriers.
- Left: a fast mode whose packets would pass 16,384 bytes still rules out a long span. A shorter span is preferred for up to 2%, so one more mode can cost that much.
- Test: case Q505, and `PacketShapes.AModeWithNoRoomIsLeftOutOfThatSpan`.
