# Several streams, moves and planned events

A stadium sends three or four cameras, and Layercast refused a second. At half-time people walk to the concourse, but an event could only
add loss, so they kept their seat's target. And the only cure for an event was to fix the packets of the whole run.

The aim was to add as few ideas as possible. Only the chosen designs were built. The others were rejected on paper, for the reasons given.

## Streams

| Option | Verdict |
|---|---|
| A planner for each stream, and an outer loop that splits the budget | The split must change in every segment to save anything, and each certificate depends on where the others' slots lie. |
| A stream's number in the packet header | A new format on air, although every phone already has the run's settings. |
| Any graph of layers | No encoder that we import makes one, and a promise would no longer be a range. |
| **One row of layers, in which a stream is a range** | Plans, packets, towers, the store and the feed stay as they are. |

`Ladder` says which layers a layer rests on. It replaced the planner's own flag for renditions, which the simulcast rival set apart from
the scenario's. The two could disagree, so that rival measured the pattern of its failures as if it were layered. It no longer does.

Renditions are not streams of one layer, as first planned. A phone watches one stream but may play any rendition, so that would have taken
a third level between them. They are a ladder whose rungs rest on nothing.

Three more choices kept the rest unchanged:

- A group that watches several streams is several groups. They share only the draw of their `shared_fades`.
- A `Broadcast` holds one stream's layers, so the code for odds and risk counts from a base as before.
- A split sheds from one top. The streams' layers are first merged into one order, by what each loses for the slots that it frees. That takes
  at most 16 trials, where every combination of four streams' tops would take 625. The order is greedy, and may miss a better combination.

A segment's cost is worked out again only for the stream whose packets have changed. Its gain was not measured by itself.

The football trace in four stretches of 746 s, each watched by a part of every group of Kestrel Arena:

| Streams | Separate budgets | Shared | Saves | CPU for `plan` |
|---|---|---|---|---|
| The four stretches | 9,044 | 6,324 | 30.1% | 22 s |
| The first, four times | 8,916 | 8,915 | 0.0% | 21 s |

The estimate beforehand was 7,000 for 10,400. The second row shows that a search over 16 layers loses nothing against four searches over
four. We feared that covers in 16 dimensions would take minutes, and they do not.

Six plans without the new keys, among them `--compare`, renditions, LTE and the full match, gave the same JSON before and after, byte for
byte. They took 22.7 s of CPU before and 21.9 s after, in one run each on a busy machine.
Against be1d9364, 17 plans and 5 exports were again equal byte for byte. Times were too noisy to compare, so callgrind counted the
instructions for planning 1,000 segments of the full match: 73.8 billion before, and 73.4 after.

## Moves

| Option | Verdict |
|---|---|
| A coin for each phone | The count is only near the share, and two moves at once need a rule against taking one phone twice. |
| **Phones in a row, from one that the seed chooses** | Exact counts, and a move is a few ranges. Placements are hashed and phones are dealt round the hosts, so a row is a fair sample. |

Every group is planned for in every segment anyway. So a move changes only the weights of the bitrate, and the sample behind a group's risk.

The first estimate of that risk only counted fewer phones while some were away. That was wrong: 100,000 visitors for ten segments outweigh
2,000 segments of ten phones, so one shared fade breaks the promise. The risk is now the larger of two: that of the phones who stay, and that
of a short, full run, whose length is Kish's effective size of the segments' weights. For the same reason a move is refused with `shed_peaks`.

The tally points a mover's seat at another band, and swaps its counters with those that it left in that group. Counting an outcome costs
what it did. The player's state stays with the phone, so a stall that spans a move is one stall.

## Planned events

| Option | Verdict |
|---|---|
| A channel for each class of segments, within the search | Every table, cover and certificate would have to know of time. |
| **A planner of its own for the segments that the same events touch** | The search is unchanged. It costs a search for each such set, and one more to settle the spread and bearers that all must share. |

A segment at an event's edge is planned as if it lay wholly within it, which can only add losses. Where the planner's channel would be a mere
likeness of the truth, as for a trace on top of a trace, `planned` is refused.

With the example cut to 600 phones and 30 segments, and its event's loss raised to 0.3, fixed packets are advised at 2,754 slots and the planned event at 1,589.
These are not like for like: the first has a risk below 1%, and the second of 37%, in two groups of six phones. Twice the slots did not mend
that, where constant sizes did. A run of 80 phones with one stream and no event keeps a risk of 6% in the same way, at twice the slots that it needs.

## Left out

- `planned` with `shed_peaks` or a cap. Both are settled over the whole run, and would have to leave out the touched segments.
- The advice still fixes packets first, since that also serves the events that cannot be planned.

## Details that the manual leaves out

- A mover keeps its place in the range of losses. A group's predicted share counts each segment by the phones that it then has. A visitor who meets only the peaks still gets
  `plan_for`, but may fare worse than `plan`'s worst phone. Events and moves may name a group, or one of its rows.
- A phone starts at its own point in each event's trace. The plan keeps `plan_for` over a pass of the trace, and `promise` for a phone that has the worst start in every event.
  That draws on the margin between the two, so such a plan may need more slots without it.
- With planned events, `risk` is the highest that a whole run like any one part would have. Under `--freeze`, they are planned for at the file's times and groups.
- Without `segments`, the run is as long as the shortest table of sizes or set of files.
