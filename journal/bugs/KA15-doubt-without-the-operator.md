# KA15: Without the operator, the towers' faults leave decodes `in_doubt`

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: Without the operator, decodes stay `in_doubt` while the towers cannot hear each other, or if one dies in the last 3 s. It weakens D10.
  Both towers dead at the end do the same.
- Sources: docs/promises.md, 92b60041; J320; B125.
- Tried: Members second a tower.
- Fix (not tried): The doubt is honest. Narrow it: take the word of a tower and all three members.
- It was not reproduced for this page.
