# T713: `capped` cuts a video that fits

Status: fixed
Found by: an independent tester, who is a model.

- Showed: With `burst_packets`, a video that fits 141 slots at no risk lost 5% of its peak.
- Cause: The whole video was tried only within 1.3 times a linear guess. Small segments need far more slots for each packet, so that guess was too low.
- Fix: It is always tried first, by a search that stops at the budget.
- Test: case T713.
- Cost: One more search for a capped video.
