# T714: A mean over a range of losses is marked `exact`, and is too high

Status: fixed
Found by: an independent tester, who is a model.

- Showed: 29.96% was marked `exact`, where the integral is 29.05%.
- Cause: `reach_over` interpolates between a few phones, and kept their mark.
- Fix: An interpolated mean is marked `sampled`. The figure itself is [V113](V113-coarse-mean-over-a-range.md).
- Test: case T714.
- Cost: More figures are marked `sampled`.
