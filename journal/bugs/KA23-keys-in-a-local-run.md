# KA23: A local run's directory holds its private keys

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA23 of `tests/cases`.

- What happens: A local run's directory holds its private keys, and that directory is what users keep and share.
- Sources: docs/results.md.
- Tried: A warning.
- Fix (not tried): Delete the keys when the local nodes end.
- Reproduced: a run of four phones leaves 11 private keys.
