# Previews: what a vanished host had already decoded

## The problem

A machine that vanishes takes its unsealed batches with it: one or two segments, which were misses `in_doubt`. So the loss of a third of the hosts needed about 100 segments to be `kept` at 99%.
[We had looked](counting-guests.md#the-segments-before-the-move-stay-in-doubt) for evidence that would excuse those segments, and found none.

But most of them need no excuse, since their phones **had been decoded**. A batch is sealed 250 ms after its turn. A light crowd is done as its turn begins, and a heavy one has a second of
head start, so it is done even earlier. The outcomes lay in the host's memory for 1.2 to 2 s. Our earlier reckoning, that an early word helps only a host that is nearly idle, had left the head start out.

What a host has not finished when it vanishes is due late enough for its stand-ins, which begin 0.8 s later.

## Options

Only the last was built. The others were judged by reading the rules of evidence.

| Option | Against |
|---|---|
| Date the loss by the last acknowledgement of the machine's kernel | It is one more inferred excuse, and a host that is cut off [looks the same](../bugs/KA14-lost-hosts-leave-a-run-incomplete.md). A segment whose turn had just ended would stay in doubt. |
| Seal the batch as soon as the phones are done | Absence is judged by turns, and guests may still join the segment. Both need the batch open. |
| Send an early draft, like any report | It doubles what collectors store and sync. And a batch is evidence: one inside a gap refutes the successor's disk, one beyond a goodbye hides that, and its list of children would be unfinished in others' proofs. |
| **A mark that one collector keeps in memory, and stores only if the host falls silent** | A preview is lost if that collector is lost too. |

## What makes it sound

A preview holds real outcomes, and never an absence. [`previews.h`](../../src/results/evidence/previews.h) has the rule.

- It leaves only if the block was whole and the radio alone decided every outcome, its guests' too. A partial one would count the hits and let a kill excuse the late ones.
- A reading of the clock from after the last decode must show it on time for both towers. If a leap shows that those stood still too, a mark withdraws the preview, as it would a batch.
- The rules of evidence never see it. It joins the batches after they are weighed, and then competes by [the precedence](precedence.md) like any.
- It first gave way to its own process's batch or draft, whatever that said. That was [wrong](../bugs/N101-a-hosts-return-takes-back-its-preview.md), and so was [sending it to one collector](../bugs/N103-a-preview-on-one-collector.md).
- No decider sees it, so no loss steers a move.

A host that is killed, and returns with its disk, gains too: its last segments are outcomes, and no longer `down`.

## What it gains

`bench/stand-in-trial vanish --segments 30 --wait=20` silences 33 of 100 hosts for good, at 8.1 s, with the crowd that `--fit --survive 0.34` gives on 8 cores. Each row is one run.

| | Phones | Outcomes in doubt | Most segments out | Verdict |
|---|---|---|---|---|
| e09af1e2 | 30,000 | 15,082 | 2 | `incomplete` |
| With previews | 32,000 | 0 | 0 | `kept`, with no excuse |

In the checker's lab, six of 18 hosts with 40 phones each vanished in turn, at six points of a segment:

| | Outcomes in doubt |
|---|---|
| e09af1e2 | 320 |
| Previews of a host's own phones | 35, all of them guests of a later victim |
| With its guests, as built | 0 |

With guests, a preview waits for a stand-in that is catching up. So a second loss within two seconds of the first can still leave doubt.

Five seeded storms of faults on hosts and collectors were run before and after. Their outcomes in doubt fell from 1,435 to 116. Those 116 had their preview on a collector that was wiped 0.6 s after the host vanished.

## What it costs

A host sends one more message a segment, to each collector in turn, and asks for the time when its phones are done. A calm run stores nothing more.

These are percent of a core, in three calm runs of each in turn, with 40 hosts and 6,000 phones on two cores:

| | A collector | The operator | A host, without its receivers |
|---|---|---|---|
| e09af1e2 | 2.6 to 3.2 | 2.7 to 3.1 | 1.8 to 2.0 |
| With previews and [Z1701](../bugs/Z1701-stand-ins-fail-when-all-collectors-lag.md)'s fix | 3.3 to 3.8 | 3.3 to 4.1 | 2.0 to 2.2 |

The two changes were not timed apart. By counting messages, most of a collector's share is that fix's, which passes on half as many vouches again, however many hosts there are.
**The operator's share grows with the hosts,** since each now asks it for the time twice a segment. The second question could serve the seal too, which was not tried.

## Limits

- A host that is slow, or lacks slots, sends none. Nor does one whose clock only a lone tower confirms. Their doubt is as before.
- A collector that is paused or cut off takes all hosts for silent, and stores the previews that it has. Those only take room.
- A preview is stored 750 ms after the silence begins, and is not acknowledged to anybody. If a run's last segments are fetched before that, a later fetch has it.
