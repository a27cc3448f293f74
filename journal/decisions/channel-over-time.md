# A channel that runs on

## The problem

In 0.2.0 every chain started each segment in its stationary state. That made a segment's losses a
function of its number, but fades of 5 s never stalled a phone for more than 2 segments, where theory
says about 32. It also ruled out spreading: two segments that take turns in the same second must
see the same fade. A restarted receiver and `explain` still have to find any moment without
replaying the run, and a whole phone costs only about 10 µs a segment, of which the channel could
take 5% more.

All figures are microseconds for one phone's block: the best of 7 rounds of 20,000 draws, on one
Zen 5 core. "Spread" is 1,022 slots over 1.75 s, and loss is 20% unless it says otherwise.

## Finding the state without the past

A chain with rates a and b forgets its state at Poisson times of rate a + b, and draws it anew.

- **Walk the forgettings.** Hash them by phone and stretch of time, and take the last draw before
  each slot. It is the plain reading, and is in `channel-redraws.patch`. But most forgettings change
  nothing: at 5% loss only one in ten does, and the best seats are the many.
- **Pin only the last forgetting of each stretch.** Its distance from the stretch's end is
  exponential, and it fixes the state in which the next stretch begins. Before it, the Poisson
  process is unconditioned, so the chain can be walked by its ordinary stays. The price is one more
  draw for each frame.

| Spread | Every forgetting | Stays, with the old logarithm | **Stays** | 0.2.0, 1,410 slots in 1 s |
|---|---|---|---|---|
| 5% in fades of 20 ms | 0.83 | 0.46 | **0.26** | 0.25 |
| `burst_ms = 100` | 0.43 | 0.46 | **0.28** | 0.25 |
| `burst_ms = 20` | 1.26 | 1.13 | **0.61** | 0.72 |
| `burst_ms = 8` | 2.86 | 2.39 | **1.24** | 1.12 |
| `burst_ms = 5000` | 0.12 | 0.14 | **0.11** | 0.07 |

A block that lasts 1.75 times as long has that many more fades, and two things paid for them. The
logarithm is inlined and good to 1e-9, where it had been a call and good to 1e-15. And a time
becomes a slot through a table of buckets, not through divisions. Segment 5,000 costs what segment 3
does, to 0.01 µs.

A stretch is one frame, or longer if the chain would not forget twice in it. So the look back ends
after about one stretch even for fades of minutes.

## Chains that change often

Below 16 slots to a stay, the chain is drawn 64 slots at a time, as before. Drawing it straight on
the block's slots would have been cheapest, but interleaved segments would then have had separate
fades. So the words are those of the run, each with a stream of its own, and the block's bits are
packed out of them. A word is drawn for both states before it, and the look back goes on until the
two agree.

The first version took 2.42 µs for 2,500 slots against 0.2.0's 1.83, which broke the 5%. It drew
"bad after good" and "bad after bad" separately, each in a loop whose end cannot be predicted. Both
now compare with the same uniform digits, nine at a time.

| | 0.2.0, 2,500 slots | Now | 0.2.0, 1,410 slots | Now, spread |
|---|---|---|---|---|
| Independent | 0.86 | 0.85 | 0.51 | 0.37 |
| `burst_ms = 1` | 1.87 | 1.72 | 1.12 | 1.27 |
| `burst_ms = 2`, air 20 of 80 | 3.75 | 2.15 | 2.91 | 1.93 |
| `burst_packets = 50` | 0.76 | 0.72 | 0.48 | 0.55 |
| `burst_packets = 3` | 1.86 | 1.74 | 1.09 | 1.29 |
| Gilbert-Elliott 0.002, 0.004, 0.05, 0.5 | 1.10 | 1.08 | 0.68 | 0.66 |
| 0.01 and 0.05, `step_ms = 10` | | 0.20 | | 0.25 |
| 0.1 and 0.4, `step_ms = 0.5` | | 5.08 | | 3.66 |

The last row is the bad case: steps about as long as slots, so each slot's count of steps must be
worked out. We left it. A block that is spread over n frames also draws n frames of words.

## Chains that alternate

With p + r above 1 the memory is negative, and at p = r = 1 the chain never forgets, so a look back
through words would reach the start of the run. Inverting the state at odd steps gives a chain that
stays put until it forgets, and the walk by stretches takes that. Its redraws are bad with chance
(1 - r) / (2 - p - r), which is not the stationary share.

## Traces

[The first replay](channel.md#traces) went slot by slot, since a walk by outages has a bad case.
With phones at 10 µs, 2.4 µs was too much, and most traces are far coarser than the slots. Both ways
now exist, and the ratio of slots to the trace's packets picks one.

| A packet every | 0.2.0, 2,500 slots | Now | Now, spread |
|---|---|---|---|
| 10 ms | 2.45 | 0.45 | 0.46 |
| 3 ms | 2.44 | 0.82 | 0.90 |
| 0.4 ms | 2.43 | 2.12 | 0.90 |

## Modes

A phone learns a slot's mode from its header, so while a block is on air it knows only some. Each
word's extra losses have a stream of their own, which makes a slot's fate independent of which other
slots are drawn with it. A slot of unknown mode counts as heard if any mode might be heard in it, so
a phone never gives up on a slot that could yet help it.

## The rules in detail, as of 0.6.0

### One process over the whole run

A phone's losses are a pure function of the seed, the phone and the time. They do not depend on
which segment owns a slot, so a fade runs on into the next segment, and two interleaved segments
see the same fades. Any moment costs the same to find, so a restarted receiver and `explain` replay
nothing of the past.

Every model but a trace is a chain with a good and a bad state, which starts the run in its
stationary law. Let s be its share of bad time and L its memory between two slots. Between them it
turns bad with chance s (1 - L), and good with chance (1 - s)(1 - L).

| Model | s | L | Its clock |
|---|---|---|---|
| `loss` | `loss` | 0 | |
| `burst_ms`, `shared_fades` | `loss` | exp(-t / (`burst_ms` (1 - s))) after a time t | Runs on in the pauses of `air` |
| `burst_packets` | `loss` | (1 - 1 / (`burst_packets` (1 - s)))^n after n slots | Counts every slot on air, whoever owns it |
| `gilbert_elliott` | p / (p + r) | (1 - p - r)^n after n slots | The same |
| with `step_ms` | p / (p + r) | (1 - p - r)^n after n steps | Runs on in the pauses. Each phone's steps have a seeded phase. |

`loss_good` and `loss_bad` apply to each slot by itself, also with `step_ms`. A trace is read at
each slot's own time, in a loop that each phone starts at a seeded offset.

Fades of `burst_ms` are exponential, so the longest of n is about `burst_ms` ln n. With
`loss = 0.005` and `burst_ms = 5000`, 1,000 phones meet 600 fades in ten minutes, and somebody
stalls for about half a minute.

### What stays the same between two scenarios

With the same seed, this makes comparisons sharper than chance alone would allow.

| Changed | A phone keeps |
|---|---|
| `spread_ms`, `deadline_ms` or the plan | Its chains' states and its traces. Losses that are drawn for each slot are drawn anew. |
| `budget` or `air` | Its traces, and its fades in time as long as they are many slots apart |
| An event added at the end of the list, or shared fades | All its other losses |

### Runs stored by 0.2.0

In those runs every chain started afresh with each segment. `explain` replays them that way.
