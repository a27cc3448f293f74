# Advice that has been planned

## The problem

For an event, 0.3.0 told the reader to give the first short group the mean loss that it met then. Take two
groups that both fall to 93% in 30 s of rain. The page named one, and following it took the other to 57%: the
plan moved its slots to the group that it had been told of. The advice was arithmetic in the page's script, and
nothing had planned it.

We had ruled out a planned figure, because a group's channel and an event's together are no channel that a
scenario can state. That was true of the advice's form, and not of the planner. The advice need not state a channel.

## What the lines change

| Option | For | Against |
|---|---|---|
| Harsher channels for the groups | Short | With the event left in, the phones meet its loss twice. Without it, nothing is replayed |
| A larger budget alone | Shortest | Spare slots go where the calm channels want them. The rain left the far group at 93.5% in 1,500 slots, 95.6% in 2,006 and 97.9% in 2,500 |
| A new key, which has the planner see an event | The planner stays free in each segment | A group has one channel. Events at different times would add up: three of 30% make 66% |
| **Fixed packets, modes and spread, and a dense code** | Channels and events stay as they are, so the same command replays them | Sized for each layer's peak. Slower to decode |

Only the last was built. Each set of events that strike a group together becomes one more group, in a scenario
that only the planner sees. That plan's packets are the advice.

The planner has one process for each group, but also two places for shared fades. For one phone it does not
matter who else has a fade, so an event's own fades go there, exactly. Only the risk comes out too high, and it is
used only where fades really are shared. Merging all into one chain was rejected on paper: 1% in fades of 2 s and
30% in fades of 10 ms have no safe common chain short of 31% in fades of 2 s.

The lines cannot fix the order of slots, which the planner chooses for the calm channels. So the scenario is
planned again under the lines, that plan is predicted on every channel, and slots are added until it passes.

## Trials

Two groups at 5% and 30% loss, in 1,100 slots and 60 segments, unless a row says otherwise. Each was simulated,
and simulated again with the page's lines. Shares are of the lowest group over the run.

| Event | Before | Advised budget | After |
|---|---|---|---|
| 30% in fades of 100 ms, on both | 92.7% | 2,006 | 99.75% |
| The same, with `variation = 0.3` and 1,400 slots | 93.4% | 2,625 | 99.85% |
| The same fades, shared | 89.5% | 4,012 | 99.99% |
| 20 to 40% independent | 96.1% | 1,514 | 99.92% |
| Four that overlap in part | 74.7% | 2,813 | 99.91% |
| Bursts in slots, on a Gilbert-Elliott chain | 67.5% | 1,483 | 99.80% |
| Fades on a trace | 69.8% | 1,788 | 99.78% |
| A trace and independent loss, on fades | 91.8% | 1,609 | 99.81% |
| `examples/half-time.toml` | 98.3% | 2,077 | 99.87% |

Shared fades cost twice the slots, since one bad segment in 60 breaks the run and the advice goes on to a risk of
1%. The whole first `simulate` took 3 to 9 s on a busy machine, and 23 s where the event was a trace.

## What failed

- **Planning every channel.** 256 groups and 40 events make 10,240, and the page was unwritten after 100 s. Only
  those are planned that no other exceeds in target and in every loss and fade. `simulate` then took 4.9 s.
- **Dropping the limiting channel when no budget is enough.** It worked for two groups. But it is the hardest, so many
  would take a plan each. Bisection finds the mildest that is hopeless under those events, and all that are as hard go with it.

A group that is left out can get worse. One that was blacked out for 5 s fell from 91.7% to 90.0% under the lines
for the other. The page says that it is left out.

## Other causes

A budget that is too small, a planner that was misinformed and bad luck go the same way, without fixed packets. The
spread is left free: under `--assume-independent` the planner had chosen none, and at that spread long-fades needs
1,645 slots where `plan` gives 1,177.

## The rules in detail, as of 0.6.0

### The advice

One set of options answers all causes over the air, for all groups. Add it to the command, and leave
the scenario's channels and events as they are. For `examples/half-time.toml` it looks like this:

```sh
--set budget=1509 \
--set 'coding.packets=[387,378,402,341]' \
--set coding.scheme=systematic \
--set spread_ms=950
```

| The run had | The options |
|---|---|
| No events | Raise the budget as far as the true channels need, and leave the packets, the spread and the modes of fixed bearers to the planner |
| Events | Also fix each layer's packets and mode, the spread and a dense code, since the planner never sees an event. They hold each group's worst phone at `plan_for` during its events, so a short event may need less. Layers above every target keep what the run's budget gave them, in further slots |

The scenario is planned under these options before they are shown. The budget is raised, by up to
two times, until the [risk](planner-search.md#risk) is at most 1%; if that is not enough, the page gives the
risk. Each event counts in it for the segments that it strikes. The page also names the groups and events
for which no budget is enough, and advises on the rest. If a layer would no longer be sent, or the mean
bitrate outside events would fall by over 2%, it says so. A run whose own packets already hold gets no options.

- The verdict and the page come first, and the advice is added to the page. Its search gets 15 times the CPU that planning the
  run takes, but 20 s at least and 120 s at most. In `run` it also ends `--wait` after the last deadline. If it is given up,
  the page and a note say so, and [`advise`](../../docs/commands.md#advise) finishes it.
- With events, it plans for the worst phone even under `protect = "group"`.
- Fixed packets are for each layer's largest size in the run, and a dense code is slower to decode.
- Events that together touch less of the run than `plan_for` - `promise` are not planned for, but count in the risk.
- Where two traces or measured chains strike one phone, one is taken as fades of its mean loss and
  length. Fades from more than three sources are merged. The advice is then an estimate.
