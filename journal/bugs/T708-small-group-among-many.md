# T708: With over 16 groups, spare slots raise a small group's risk

Status: fixed
Found by: an independent tester, who is a model.

- Showed: With `min_budget` 78, the risk was 0.32 at 600 slots. With one harmless group fewer it was 6e-5.
- Cause: Of many groups only the lossiest steers, and only groups that steer get lower aims.
- Fix: `RiskAims::learn_from` measures the risk of the others under the chosen plan, and lets the riskiest steer until the rest is small.
- Test: case T708.
- Cost: Bitrate and planning time in such runs.
