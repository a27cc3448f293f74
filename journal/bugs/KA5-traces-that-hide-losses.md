# KA5: Some traces hide their losses in silence

Status: open
Found by: a model's reading of the journal and the manual of c1d3c1c7. Its test is case KA5 of `tests/cases`.

- What happens: Other traces hide losses in silence: a list of the lost packets, a column of frame numbers, a whole turn of 16 bits, an outage at the
  end without `sent`, rows that were never written, and a lone −1.
- Sources: docs/traces.md, 41ad47af and 234ee3c5; K13.
- Tried: A guard for each special shape.
- Fix (not tried): Demand `sent` or times for sequence numbers. Refuse a trace with no loss at all unless a key confirms it.
- Reproduced: a list of 1,000 lost packets reads as 1,000 received with no loss. A column of frame numbers was refused. The other shapes were not
  tried.
