# KA25: A stall of the machine can fail tests

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: A stall of the machine still fails any case that demands `kept`, `HostRunTest`, and trials that then cannot tell. H14 allows 40 ms,
  and once took 100 for no known reason.
- Sources: journal/measurements/test-margins.md; journal/decisions/machine-stalls.md; journal/decisions/test-clock.md.
- Tried: A witness of stalls, for schedules only. Fitted crowds now run alone, and CI [lists the narrow margins](../measurements/margins-in-ci.md).
- Fix (not tried): Let the cases use the witness as the judge does.
- It was not reproduced for this page.
