# T810: A planned event of 3 s costs bitrate all through the run

Status: fixed
Found by: an independent tester, who is a model. Its test is case T810 of `tests/cases`.

- Harm: less video than the carrier could give. Promise: D106.
- Steps: an LTE carrier, and a planned event with `loss = 0.5` at 25 s.
- Figures: segments 0 to 19 get 1,783 kbit/s, and 1,985 without the event.
- Cause: `settled_for_events` also fixes the unpromised layers' modes, which were picked on the event's channel.
- Fix: those layers take the modes of the part that is on air longest.
- Cost: a search for that part's own bearers. Where no part dominates, another mode may carry more.
- Left: the span is the whole run's, so an event that needs short packets costs the other segments their headers. In this case that is 1,924 kbit/s against 1,992
  with no event, in packets of 3. At 673c98f4 it was 1,929 against 1,956, since the calm plan had a worse bearer. The case now holds both to one span, and so does not see that cost.
