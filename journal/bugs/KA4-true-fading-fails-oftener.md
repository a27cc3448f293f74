# KA4: Certified plans fail more often under true fading

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: under Rayleigh fading, up to 0.72% of blocks fail where 0.5% was certified, and 0.035% for 0.02%. No rehearsal can show it. It breaks
  the promise once `plan_for` is near `promise`.
- Sources: journal/sinr.md; journal/doppler-echoes.md.
- Tried: a slower chain for all, which cost too much. The excess is applied only with a line of sight.
- Fix (not tried): apply the excess to the squared correlation too. Dividing the allowed failure by 1.75 would only add a measured constant.
- It was not reproduced for this page.
