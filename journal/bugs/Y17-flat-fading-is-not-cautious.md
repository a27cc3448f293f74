# Y17: A plan for flat fading can fail often on a wide carrier

Status: open
Found by: a model's comparison with exact Gaussian paths and effective SINR mapping.

- Shows: `lte-stadium.toml` at 10 Hz is certified for 0.5% in 123 slots of MCS 9. On one antenna under TDL-B100, about 42% of those blocks fail.
- Cause: fading is a chain for one flat antenna. A code of rate 0.78 cannot bridge notches in the band, which flat fading does not have.
- Fix (not finished): true fading with delay profiles, and a promise that holds under each where the scenario names none.
- Until then: the manual no longer calls flat fading cautious.
- Test: case Y17.
