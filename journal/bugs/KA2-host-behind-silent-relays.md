# KA2: A host that is still fed can count as `gone`

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: A host that is still fed counts as `gone` if its only relays have no phones and reach no collector. Its misses vanish.
- Sources: docs/promises.md, 67b68e00.
- Tried: S360 covers a relay that is known to be fed. The limit may be stale.
- Fix (not tried): Test it. Treat every relay that is on no roll as silent, or let it seal empty batches.
- It was not reproduced for this page.
