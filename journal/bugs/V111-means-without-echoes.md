# V111: Means and rehearsals leave out Doppler echoes

Status: open
Found by: a model's check of the planner's figures.

- Showed: with fixed packets, `mean_success` has 0.04% fail where true fading fails 1.1%.
- Cause: phones follow their seat's chain, and the means predict the phones.
- Fix (not tried): draw the phones' fading from a true field.
- Test: case V111.
