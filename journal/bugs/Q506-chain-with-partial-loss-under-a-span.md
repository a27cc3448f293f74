# Q506: Under a span, a chain with loss_bad below 1 loses too many packets

Status: open
Found by: an independent tester, a model, at e09af1e2.

- Shows: `gilbert_elliott = { p = 0.1, r = 0.9, loss_bad = 0.1 }` is independent loss of 1%. In packets of 6 it loses 22%, where 5.9% is right. The plan holds.
- Cause: a packet is bad if any subframe is, and is then lost as if all were.
- Considered: lowering the bad state's loss until the mean is right. That is no bound, since in a long fade all subframes are bad.
- Fix (not built): phones draw each subframe. For the planner, a packet is exactly a step whose loss depends on the states at both its ends, which the recursions
  and the tilted paths would have to learn.
- Test: case Q506.
