# KA22: No key can be revoked

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: No key can be revoked, and hosts are rented machines that are given back. A leaked key can take that host's name at any address, and
  report for it. The only cure empties every data directory.
- Sources: docs/cluster.md; journal/registry.md.
- Tried: Each role may send only its own messages.
- Fix (not tried): A list of refused names that the operator signs. Let new keys keep the data.
- It was not reproduced for this page.
