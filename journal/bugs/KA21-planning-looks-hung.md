# KA21: Planning can take many minutes

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: Planning can look hung: `drift_s = 0.1`, a trace under shared fades, or varying sizes with traces and modes take up to many minutes.
- Sources: docs/model.md; J42; B45.
- Tried: Leaning samples; one search.
- Fix (not tried): Treat spells much shorter than a block as part of the chain. Show progress in every stage.
- It was not reproduced for this page.
