# V233: A strict promise on a trace under shared fades needs too many slots

Status: open
Found by: a model's reading. It is left over from [B71](B71-faded-sample-of-many-sizes.md).

- Shows: 104 slots at a `plan_for` of 0.999999, where a harder channel needs 95. It was 144. The plan holds.
- Cause: the sample of every offset is too dear for such a limit, and the proof knows only how many packets the trace leaves.
- Built: a second proof, in `thinned_odds.cpp`. The first lets fades and trace never lose the same packet. The second takes the packets that are
  left to lie as close together as any two of the layer do. That is the worst case only for convex functions of the losses, and costs a factor of
  under 4 in the failure where they really lie so. Here they lie a quarter further apart, and fades that are fewer slots long cost less.
- Not built: sampling only the fades that are heavy enough to matter. By hand that gains about 50 times, and the case needs 450 times.
- Fix (not built): the recursion for the very slots that each doubtful offset leaves, for many offsets in one vector.
- Test: case V233.
