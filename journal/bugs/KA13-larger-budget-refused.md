# KA13: A budget above `min_budget` can be refused, or carry less video

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: A budget above `min_budget` can be refused, or carry less video, on a trace or with alternating losses. Under drift a better signal
  can need 2% more slots. It weakens D70.
- Sources: docs/model.md; N40; S250; S342; journal/leaning-drift.md.
- Tried: `plan` names the next budget that fits. More paths did not help.
- Fix (not tried): Try a few other orders of slots, and the smaller budget's order, before refusing.
- It was not reproduced for this page.
