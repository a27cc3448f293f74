# KA24: A flood shuts the metrics out, old segments can be replayed, and a key's buffer stays

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: A flood of 64 connections shuts Prometheus out while it lasts. A stranger can replay old segments to a library receiver that has heard
  nothing newer. A key's file buffer is not wiped.
- Sources: journal/page-server.md; docs/library.md; M508.
- Tried: The oldest caller is pushed out.
- Fix (not tried): A limit for each address. Let the decoder take an earliest segment. Read keys unbuffered.
- It was not reproduced for this page.
