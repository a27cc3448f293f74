# KA7: Where losses alternate, only some losses of a range are certified

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: Where losses alternate, only some losses of a range are certified, and a margin covers the rest. Advice is an estimate where several
  traces or over three fades strike a phone.
- Sources: docs/model.md; docs/results.md; journal/planner-proofs.md.
- Tried: The margin.
- Fix (not tried): Mark those figures `sampled`, or bound the failure between the certified points. Simulate such advice before it is shown.
- It was not reproduced for this page.
