# Z2301: A stand-in at its limit can leave a few guests unplayed, segment after segment

Status: open, with no case
Found by: a model's [trial of five million phones](../measurements/trials-0.8-again.md#the-runs), in run 6.

At the largest crowd that `run` accepts, and after the whole loss that it left room for, stand-ins have no slack beyond the tenth by which they [distrust their readings](../decisions/trusting-a-reading.md).
One whose reading was 3% too high had 89% of it in use, and so shed nothing. It left 200 to 4,000 of its guests unplayed in each of ten segments, with half a core idle. Another did so for four segments after the loss.

Each segment leaves out other phones, so none was out for three in a row. But that is chance: 701 were out for two. Those outcomes are absent and are replayed, so the verdict is right.
A higher `--survive` leaves more slack.

It has no case, since it needs machines whose speed varies. None of these was tried:

- Find why guests leave 5 to 8% of the cores idle. That would give back most of the tenth.
- Begin each segment's pass where the last one's would have ended, and not at random. A small overload would then never strike a phone twice in a row.
- Tell a new stand-in from which segment on it is needed. It now plays the open ones again after every move.
