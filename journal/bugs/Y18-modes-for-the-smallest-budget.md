# Y18: Fixed bearers are chosen for the smallest budget, and not for the user's

Status: fixed
Found by: an independent tester, who is a model. Its test is case Y18 of `tests/cases`.

- Harm: fewer seats and less video than the budget could give.
- Steps: `plan examples/lte-stadium.toml --set group.stands.fading=false`.
- Figures: the base went at MCS 9, which 1% of the seats never hear, for 1,980 kbit/s. It now goes at MCS 4 to every seat, for 1,989.
- Cause: a promised layer kept the mode in which it needs the fewest slots, however many were spare.
- Fix: the run is planned again in the modes that suit its budget. See [the decision](../decisions/bearers-for-the-budget.md).
- Cost: one more plan where other modes seem better, and the smallest budget may be in other modes than the plan. `plan` names them.
