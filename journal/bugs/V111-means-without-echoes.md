# V111: `mean_success` leaves out Doppler echoes

Status: fixed
Found by: a model's check of the planner's figures.

- Showed: with fixed packets, `mean_success` had 0.04% fail where true fading fails 1.1%.
- Cause: the mean followed the seat's chain alone.
- Fix: it loses the [excess](../decisions/doppler-echoes.md), and is then not marked `exact`. The risk starts from that mean.
- Cost: the excess is cautious, here 3.0%. Simulated phones do better than that mean: see [V231](V231-phones-follow-the-chain.md).
- Test: case V111.
