# Q505: An MCS that is never used triples the smallest budget

Status: open
Found by: an independent tester, a model, at e09af1e2.

- Shows: NR in 5 MHz with `loss = 0.3` needs three times the slots with `mcs = [0, 14]` as with `[14]`, all at MCS 14. The plan holds.
- Cause: a span is dropped if any listed mode has no room for video in it, so MCS 0 forces long packets.
- Fix (not built): close the mode in that shape. Modes are numbered alike in every shape, in the channels and in the stored shorter packets, so a closed one must
  keep its number and be passed over by every search.
- Test: case Q505.
