# V324: A closed mode that nobody needs reverses a refusal's advice

Status: fixed
Found by: a model's test of 19792c97.

- Showed: a good seat with bursts of 1 s was advised only shorter segments, although a longer deadline fits. No release had this.
- Cause: the fix of [V261](V261-closed-modes.md) took any closed mode for the obstacle.
- Fix: the refusal names both possible obstacles, each with its cure.
- Test: case V324.
- Cost: it does not tell which of the two applies.
