# Y17: A plan for flat fading can fail often on a wide carrier

Status: fixed
Found by: a model's comparison with exact Gaussian paths and effective SINR mapping.

- Shows: `lte-stadium.toml` at 10 Hz is certified for 0.5% in 123 slots of MCS 9. On one antenna under TDL-B100, about 42% of those blocks fail.
- Cause: fading was a chain for one flat antenna. A code of rate 0.78 cannot bridge notches in the band, which flat fading does not have.
- Fix: [true fading](../decisions/true-fading.md) with delay profiles, and [a promise under each](../decisions/open-profile.md) where the scenario names none.
- Test: case Y17, and `tests/cli/test_open_profile.py`.
