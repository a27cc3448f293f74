# KA9: In a whole match, hosts that nothing struck missed outcomes

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: The whole match failed isolation: 18,756 outcomes were missed, and 382 batches of unstruck hosts differed. docs/figures.md shows it as
  `kept`, and not that it failed.
- Sources: journal/trials-0.6.md.
- Tried: S480 is the likely cause. A copy of 140 segments, with more slots on a quieter machine, missed none.
- Fix (not tried): Repeat the whole match on the release, and match each miss to a recorded wait for the CPU.
- It was not reproduced for this page.
