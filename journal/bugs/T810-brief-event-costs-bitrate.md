# T810: A planned event of 3 s costs bitrate all through the run

Status: fixed
Found by: an independent tester, who is a model. Its test is case T810 of `tests/cases`.

- Harm: less video than the carrier could give. Promise: D106.
- Steps: an LTE carrier, and a planned event with `loss = 0.5` at 25 s.
- Figures: segments 0 to 19 get 1,783 kbit/s, and 1,985 without the event.
- Cause: `settled_for_events` also fixes the unpromised layers' modes, which were picked on the event's channel.
- Fix: those layers take the modes of the part that is on air longest.
- Cost: a search for that part's own bearers. Where no part dominates, another mode may carry more.
- Left: [N701](N701-an-events-span-costs-the-whole-run.md).
