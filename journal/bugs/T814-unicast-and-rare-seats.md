# T814: Unicast's cost misses rare bad seats

Status: fixed
Found by: an independent tester, who is a model.

- Showed: With one seat in 1,000 at -8 dB, a phone took 40.7 slots for 1,596.
- Cause: It sampled 200 placements.
- Fix: The stretches also end wherever the table's SINR has fallen by 0.02 dB.
- Test: case T814.
- Cost: Up to 50 more placements for each dB that a table spans.
