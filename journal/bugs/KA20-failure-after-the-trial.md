# KA20: A failure between a run's trial and its air time costs two runs

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: A node that fails between a new run's trial and air time costs both runs. So does a video that is unreadable after its first 100
  segments. `stop` fails if two collectors are dead and a fault holds the store down.
- Sources: journal/taking-the-air.md; journal/lifted-faults.md.
- Tried: A trial beside the old run.
- Fix (not tried): End the old run only at the new one's air time. Check every file first.
- It was not reproduced for this page.
