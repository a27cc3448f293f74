# KA3: A failed feed passes for a cut while the only collector in reach stalls

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: A host with a failed feed that reaches only one collector is absent whenever that collector stalls for a second.
- Sources: journal/zones.md.
- Tried: Nothing.
- Fix (not tried): Doubt a cut that lies within a spell in which the feed had already failed.
- It was not reproduced: in one try, with two collectors dead and the third paused for 3 s, nothing was excused.
