# T811: The advice finds no budget, though planning the event mends the run

Status: fixed
Found by: an independent tester, who is a model.

- Showed: `advise` gave no budget, and `planned = true` was kept in the same 600 slots.
- Cause: Planned events were tried only after fixed packets had fitted.
- Fix: They are tried whenever anything is left to mend, and are the advice if nothing else serves every group.
- Test: case T811.
- Cost: One more search in such runs.
