# Z503: Harmless headings and coarse times were refused

Status: fixed
Found by: a model's test of 084e8ae8. The fixes of Y3, Y4 and Y21 caused it.

- Showed: Seats were refused under `SINR (dB) - 800 MHz` or `SINR (dB, -20 to 30)`, beside `Location provider`, `Price band` or `Neighbour PCI`, and if one PCI was written as 101 and 101.0.
  A trace was refused if its times were to the minute and crossed midnight. `eNodeB` and `SIM` were not known as sources.
- Cause: Any number beside the unit passed for a scale, any heading that ended in a source's word for a source, and a time of 0:00 for a mark.
- Fix: Numbers with a unit of their own, and ranges from below 0, are taken out of a heading before it is judged. Columns about a position, a ticket or a neighbour name no source.
  Cells are counted by their value. A time that never goes back, once midnight is allowed for, is a clock.
- Test: Cases Z503, Z503b and Y3.
