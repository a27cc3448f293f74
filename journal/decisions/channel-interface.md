# One interface for the planner's channels

At 491e7f72 the sampler, the recursion, the tables, the certifier, the search and the reports each asked what kind of channel they had.
True fading would have added a branch to most of them. The aim was to gather that knowledge, and to change no plan.

## What a kind must give

A kind of loss must draw weighted paths, and nothing else. Tables, overlaps, the order of slots, certificates and predictions can all
work from paths. A kind may add three things to the phone's `PhoneChannel`: chains that the recursion follows exactly, a trace that has
a proof, or the margin at which a sample of it should stop. The last replaced three tests for drift in the certifier and the search.

| Option | For | Against |
|---|---|---|
| One virtual object for each phone and kind, as in ns-3 | The usual shape | A batch holds eight different phones, and draws all their chains in one vector. A channel is also described far more often than drawn, and would allocate each time |
| A variant of kinds | No virtual call | Every user still visits every kind |
| **A class for each kind, with a static description and a virtual draw for a whole batch** | One call for 512 paths, and one list of kinds | The static half is checked only where that list is compiled |

Only the last was built. Everything that knows a kind by its type moved to `planner/channels`, with a folder for each kind.

## Results

`plan --json` gave the same bytes before and after on all 18 scenarios of `examples/` and of our workloads, and on one with drift.
CPU times on a busy machine differed no more than between runs: 1.9 to 2.4 s before and 1.9 to 2.6 s after for Kestrel Arena, and 11.3 and
9.5 s for the full match.

| | Before | After |
|---|---|---|
| Files outside `channels/` that name a channel's type, or the drift or the echoes | 33 | 7 |
| Those that ask anything about kinds, such as whether there is a trace or shared fades | 42 | 17 |
| Lines of the planner | 17,938 | 18,123 |

Three of the seven add the chain's echoes, which go with the chain. The others are the reports on seats and the questions of `Problem`.

## What the review hoped for, and we did not get

It expected 1,500 lines fewer. This step added 185, nearly all headers. Its savings rested on two ideas that we read through and left.

- **One path for steady and varying sizes.** The steady branches of predictions and headrooms give exact figures, in a small part of the
  time that sampling over sizes takes. Without them `exact` would become `sampled`, and scenarios with many groups would be slower.
- **Events as further cases.** Each event has plans, prices and a certificate of its own, and not only a channel. The 350 lines that
  mix their predictions would move into the certifier, and not vanish.

Tests of the kind were mostly one line each, and not 500 in all. What can really go is the chain's corrections, once fading is true.
