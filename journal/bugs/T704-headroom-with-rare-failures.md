# T704: With varying sizes and a strict promise, a headroom breaks the promise

Status: fixed
Found by: an independent tester, who is a model.

- Showed: 380 outcomes missed at the headroom, where 40 are allowed.
- Cause: The check took 64 batches of plain paths, whatever the promise.
- Fix: Headrooms, `video_headroom` and the seats ask [the same evaluator](../decisions/one-share.md) as the risk.
- Test: case T704.
- Cost: Planning time, as that page records.
