# T717: With a planned event, `min_budget_at_promise` is refused

Status: fixed
Found by: an independent tester, who is a model.

- Showed: 72 slots were named, and 79 needed.
- Cause: It kept the edge and the modes that were chosen with the margin.
- Fix: The whole scenario is planned anew without the margin. The result may lie above `min_budget`, since the worst starts of T716 draw on
  the margin. Case T700 found that, at seed 202 with traces.
- Test: case T717.
- Cost: The edge and the bearers are chosen twice.
