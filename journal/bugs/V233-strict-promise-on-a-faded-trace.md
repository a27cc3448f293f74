# V233: A strict promise on a trace under shared fades needs too many slots

Status: open
Found by: a model's reading. It is left over from [B71](B71-faded-sample-of-many-sizes.md).

- Shows: 144 slots at a `plan_for` of 0.999999, where a harder channel needs 95. The plan holds.
- Cause: the sample of every offset does not lean towards failure, so it is too dear for such a limit. The proof lets fades and trace never lose the same packet.
- Fix (not built): leaning paths, whose margin needs a variance for each start. [J41](J41-trace-under-shared-fades.md) weighs two closer proofs.
- Test: case V233.
