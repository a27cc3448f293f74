# T807: A stream that is idle in the neediest segment gets the slowest bearer

Status: fixed
Found by: an independent tester, who is a model.

- Showed: `plan` asked for 665 slots where one mode needs 282.
- Cause: The modes were those of one segment, in which a tiny layer's mode is arbitrary.
- Fix: Those modes must beat the rivals of T702, which are chosen over all sizes.
- Test: case T807.
- Cost: More searches where fixed bearers need more than free ones.
