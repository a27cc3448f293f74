# V112: A dense layer with no packet to spare fails oftener than its bound

Status: open
Found by: a model's check of the planner's figures.

- Showed: 60 of 60 packets in 2 s, at 0.4 Hz and 26 dB, fail 9.4% of the blocks under true fading, for a bound of 5.3%.
- Cause (by reading): a chain forgets at most 32 times in a period, so it has fewer of the briefest fades. A slower chain does not help.
- Fix (not tried): add an excess from a chain without that limit.
- Test: case V112.
