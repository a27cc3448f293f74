# A mode's losses under fading

## The problem

The manual of 0.5.0 had two recipes for `mode_loss`:

1. From a link budget: each mode's block error rate at the seat's mean SINR.
2. From mean losses: (m - r) / (1 - r), where the most robust mode lost r and this one m.

Both leave the fades to the robust mode's `loss` and `burst_ms`, and add independent losses. But a fast mode needs more signal. It
goes under earlier in each fade, comes up later, and is lost in shallow fades that the robust mode never notices.

## The measurement

A model simulated 200,000 paths of flat Rayleigh fading through an error curve 0.5 dB wide, outside Layercast. The robust mode had a
margin of 15 dB, and the fast one 5 dB. A layer of 125 packets went in the fast mode over 1,750 ms, planned to fail 0.5% of blocks.
Each cell has the packets that a method asks for, and how often those really fail:

| Doppler | True need | Recipe 1 | Recipe 2 | A two-state chain of the mode's own |
|---|---|---|---|---|
| 2 Hz | 358 | 150, 79% | 205, 16% | 402, 0.25% |
| 10 Hz | 223 | 137, 100% | 195, 7% | 228, 0.31% |
| 50 Hz | 196 | 135, 100% | 194, 0.8% | 196, 0.44% |

Recipe 1 has the wrong mean. Recipe 2 has the right mean and no memory, so it comes near only where fades are a few ms long.
Diversity over a wide band was not modelled, and would narrow the gaps.

The manual also said that the smallest budget is right although a range is linear and an error curve is not. That holds only at the
range's end. With `mode_loss = [0, 1]` and `coverage = 0.5` the planner takes a loss of 0.5. If the curve's cliff lies in the better half
of the seats, the real seat there loses everything.

## The choice

| Option | |
|---|---|
| Keep the recipes, with a margin | No one margin serves: recipe 2 lacks from 1 to 75% more packets |
| A chain for each mode, matched to its threshold's crossing rate | Safe in all three rows. A scenario has no way to state it yet |
| Withdraw them, and ask for `mode_trace` | Chosen. A trace of each mode has its real outages |
