# T705: The advice is "no change" when a brief event meets a move

Status: fixed
Found by: an independent tester, who is a model.

- Showed: An event of 4 s struck a group that was full of visitors. It got 92.5%, and the advice had no settings.
- Cause: An event counted by its share of the segments, 0.5%, though those held 7% of the outcomes.
- Fix: `share_of_outcomes` decides whether an event is brief, and weighs it in the risk.
- Test: case T705.
- Cost: None.
