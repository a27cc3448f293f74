# KA12: Advice may overshoot on a planned event

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: Advice may overshoot on a planned event. Fixed packets were advised at 2,754 slots and the planned event at 1,589, though at other
  risks.
- Sources: journal/streams.md.
- Tried: Nothing.
- Fix (not tried): Fix S410. Then plan both forms to one risk, and offer the cheaper.
- It was not reproduced for this page.
