# T700: Figures are wrong where moves, events, streams and peaks meet

Status: fixed
Found by: an independent tester, who is a model.

- Showed: As T701 to T717 and T804 to T814.
- Cause: Each figure built its own picture of the run.
- Fix: Those bugs have their own fixes. This case looks for more of the kind: it applies each figure and offer of seeded scenarios, and holds it
  against `simulate`.
- Test: case T700.
- Cost: None.
