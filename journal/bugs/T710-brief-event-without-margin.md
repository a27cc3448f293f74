# T710: With `protect = "group"`, the advice does not mend a brief event

Status: fixed
Found by: an independent tester, who is a model.

- Showed: An event of 4 s in 1,000 broke the run. The advice had no settings and a risk of 1.
- Cause: Brief events were left to the margin between `plan_for` and `promise`, which that plan had spent.
- Fix: If the risk stays over 1%, the adviser plans for the brief events too, and tries them as planned events.
- Test: case T710.
- Cost: A second search in such runs.
