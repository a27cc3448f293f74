# KA11: Some true absences count as sure misses

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA11 of `tests/cases`.

- What happens: Some true absences count as sure misses: hosts that are cut off together when no other had the slots, a zone with all hosts, and a cut
  of under 1.5 s after a fault of the towers.
- Sources: docs/promises.md, f1d74d73 and 3ca0b690; journal/zones.md; J100.
- Tried: S223 doubts one such case.
- Fix (not tried): Where both stories fit the evidence, the answer is `in_doubt`.
- Reproduced: a cut of 6 s around all hosts gives four segments of `feed`. The other two kinds were not tried.
