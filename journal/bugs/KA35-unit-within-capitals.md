# KA35: Sizes in kB are read as bytes if the unit lies within capitals, or follows a year

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA35 of `tests/cases`.

- The fix of [B40](B40-unit-before-a-capital.md) left this.
- Figures: under `BASEKBPERSEGMENT` or `# Final 2024 kB per segment`, a layer of 300 kbit/s is planned a thousand times too small.
- Fix (not tried): Judge by the values: refuse layers of a few kbit/s unless a key gives the unit.
