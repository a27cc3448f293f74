# T709: A headroom ignores moves

Status: fixed
Found by: an independent tester, who is a model.

- Showed: With visitors during the peaks, the share at the headroom was 94.8%. T804 is the same for the SINR: 92.7%.
- Cause: All segments weighed alike.
- Fix: `Problem::classes_met_by` weighs the sizes by the group's outcomes, for predictions and headrooms alike.
- Test: case T709.
- Cost: None.
