# T715: A headroom misses the peaks of the group's own layer

Status: fixed
Found by: an independent tester, who is a model.

- Showed: Five videos gave 97.06% to 99.44% at their headrooms.
- Cause: Only strata were played, and those are ranked by the whole segment's need.
- Fix: [The evaluator](../decisions/one-share.md) ranks all sizes by what this phone has to spare in its own layers.
- Test: case T715.
- Cost: Planning time, as that page records.
