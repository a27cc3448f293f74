# KA18: With UDP blocked, a small loss starves the feed

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: With UDP blocked, 2% loss on a round trip of 20 ms starves the feed. Three quarters of the outcomes were lost in the lab.
- Sources: docs/promises.md, 47643213; journal/lead.md.
- Tried: Datagrams. Why TCP did so badly was not found.
- Fix (not tried): Several TCP connections for each link. Measure the feed before air time, and refuse.
- It was not reproduced for this page.
