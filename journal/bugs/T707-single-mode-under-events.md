# T707: `best_single_mode` names the worse mode under a planned event

Status: fixed
Found by: an independent tester, who is a model.

- Showed: It named a mode with 806 slots, where another needs 194.
- Cause: The candidates came from the run without events.
- Fix: With planned events every mode is tried, since the best for the run may be the best in none of its parts.
- Test: case T707.
- Cost: One search for each mode and part.
