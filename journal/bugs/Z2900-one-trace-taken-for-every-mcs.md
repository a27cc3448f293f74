# Z2900: One trace is taken for every MCS

Status: fixed
Found by: a model's [first use of the guide](../checks/first-use-0.8.md), at 4a7bba9e. The guide of 0.7.0 gave the same advice.

## How it showed

The guide's scenario has `mcs = [4, 9, 14, 20]`, and the guide said to put `trace = { file = "seat-*.probe" }` in place of `sinr_db`.
With a clean record and 1,500 kbit/s on 5G Broadcast, `plan` answered 0.82 MHz, all in MCS 20. Had the probe been sent in MCS 4, the cost was 4.63 MHz.
Nothing warned of it.

## Cause

A group's `trace` holds in every mode that has no `mode_trace`. So a faster mode lost no more than a slow one, and the planner took the fastest.
A record cannot say in which MCS it was sent, since UDP does not know.

## Fix

On a standard carrier with several MCS or rates, a group's `trace` is refused. The message asks for the one in which it was recorded, or for a trace of each.
Whoever gives `mode_trace` or `mode_loss` was at first not asked, which was [N308](N308-one-mode-trace-turns-off-the-check.md). Stored runs are read as before.

The first fix also let `coding.mode` pass. That was wrong, since the best single mode and a report's advice try the other modes too. [N309](N309-trace-beside-a-fixed-mode.md) lets it pass soundly.

| Option | Result |
|---|---|
| Refuse | Chosen. A scenario of 0.7.0 with such a trace needs one more key. |
| Plan in the slowest mode alone | Safe, but it also takes the faster modes from groups that have `sinr_db`, and may overcharge fivefold in silence. Not built. |
| Refuse a `loss` or a chain likewise | They are the user's model, not a measurement, and serve to compare carriers. They get a note, which says what is assumed. |

With `[[mode]]` tables nothing changes. Their author writes each mode, and the reference says that a channel holds in all.

## Test

`PacketShapes.ATraceIsNotTakenForEveryMcs`. With `SLOW` and `CARRIERS`, case T700's generator now says by a `mode_loss` of 0 that its trace stands for every mode.
