# KA16: A lasting delay leaves decodes `in_doubt`

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: A lasting delay on the way to a host leaves decodes `in_doubt`, though delay is promised to change no outcome. A clock that is
  uncertain by 0.5 s gives sure misses.
- Sources: docs/promises.md, 615f3165; journal/confirmed-deadlines.md; B122.
- Tried: B222 and B223.
- Fix (not tried): Let the host open its blocks earlier by the looseness, out of the feed's lead. Doubt what the clock alone cost.
- It was not reproduced for this page.
