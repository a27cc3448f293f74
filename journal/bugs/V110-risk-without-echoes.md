# V110: `risk` leaves out Doppler echoes

Status: fixed
Found by: a model's check of the planner's figures.

- Showed: a risk of 1e-304, where true fading fails 1.1% of the blocks and so breaks the promise.
- Cause: the risk began from the chain's mean failure.
- Fix: it adds the excess, as the headrooms do.
- Cost: the excess is cautious, so the risk can be far above that of a rehearsal.
- Test: case V110.
