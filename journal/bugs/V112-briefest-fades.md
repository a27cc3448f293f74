# V112: A dense layer with few packets to spare fails oftener than its bound

Status: fixed
Found by: a model's check of the planner's figures.

- Showed: 60 of 60 packets in 2 s, at 0.4 Hz and 26 dB, fail 9.4% of the blocks under true fading, for a bound of 5.3%.
- Cause: a chain lengthens the briefest fades, so it has fewer. Its fades are also exponential, so more of them fall between two packets.
- Fix: the excess has a term for [even fades](../decisions/doppler-echoes.md#even-fades). The bound is now 10.1%.
- Cost: lte-stadium keeps its smallest budget, also at 1 Hz and with 3 dB of drift. A worst phone under fading is no longer marked `exact`.
- Test: case V112.
