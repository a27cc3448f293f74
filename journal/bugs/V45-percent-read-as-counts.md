# V45: A named column of losses in percent is read as counts, though the other counts contradict it

Status: open
Found by: an independent tester, who is a model. No fix has been tried. Its test is case V45 of `tests/cases`.

- Harm: wrong answer, on the unsafe side, but only after the user names the column. Promise: D47. It was a lead in files.md.
- Steps: `sent,received,loss`, with rows such as `1000,850,15`. The bare file is refused, so give `--column sent=sent,lost=loss`.
- Figures: 4,495 lost of 300,000, where 44,950 are. Control, with true counts: right.
- Cause (not traced): a third count that is not named is not held against the two that are.
- Fix: refuse if a column headed sent, lost or received disagrees with the two that were named.
