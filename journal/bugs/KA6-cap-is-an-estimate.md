# KA6: A live segment within the encoder's cap can be too large

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: The encoder's cap is an estimate, up to 2% short. A live segment within it can throw `BudgetTooSmall`. libvpx gave three times the
  bytes that `ladder`'s options allow.
- Sources: docs/model.md; journal/cap.md; S303.
- Tried: Corners with 1% of slack. Four ways to one certificate were weighed.
- Fix (not tried): Give the cap 3% of slack, and certify random mixes. Each segment is certified anyway, so no wrong plan airs.
- It was not reproduced for this page.
