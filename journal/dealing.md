# Dealing phones to unequal hosts

## The problem

Release 0.3.0 gave phone P to host P mod N. On rented machines speeds differ by up to two times, and one host in eight
also relays, so the slowest relay set the crowd. `run --cluster` knew nothing of the hosts, and overload showed only
afterwards, as `missed`. One dead host of a thousand stopped a run from starting.

## Where the deal is kept

| Option | For | Against |
|---|---|---|
| Store the settings, let hosts time the work once the feed brings them, and store the deal as a second record | The settings reach the hosts by the tree | A new record for the store, the towers' disks, the feed and every reader. A state with settings and no deal, in which anything may die. A refused run has already taken the air from the last one. `--fit` changes the crowd, and so the settings. |
| **Send each host a trial on its status link, and store the deal inside the settings** | Whatever finds the settings has the deal: a restarted host, a fetch, `explain`, the judge. A refusal stores nothing. | The operator sends the scenario once for each host. That is a few kB for Kestrel Arena, but with megabytes of traces and a slow link it will show. |

The first was the plan. Its only reason was that hosts need the settings to time the work, and the second removes that
reason, so the first was never built.

The second leaves one gap: a host that answers the trial, and dies before it is ready. Its phones are then in stored
settings. `run` deals again from the same measurements, and stores that as a new run. This is why the run's directory is
made only once the nodes are ready.

## The shape of a deal

Stretches of consecutive phones would be simplest, but groups are consecutive too. One host would get only the dear
group, and its death would take one group's phones alone. So hosts take a few cards each, round after round. With one card
each this is the old deal, so settings without a deal need no code of their own.

With n phones to a host, √n / 2 cards follow its room to 1 / √n, and leave 2√n rounds. A group that is smaller than a round
still lands on only some hosts. A table that interleaves the cards would mend that, at 8 bytes a card in every receiver; it was
not built. The fit is checked on the phones that each host really gets, not on the sum. At first every host got at least one
card, and the lab found a crowd of 720 refused because that card overloaded a host that had stood still in its trial. Cards are now
rounded up only where there is room.

`--receivers-per-host 41` with 40,000 phones on 991 hosts has always meant one process for each phone. A deal in
proportion would break that, so such a crowd is dealt evenly.

## What a host measures

CPU time alone says how dear a phone is, but not how much of a core the host will get. Dividing a machine's cores among
the hosts at its address is wrong once they are pinned, or have addresses of their own. So all hosts spin on all their
cores for the same half second. Twenty hosts on seven cores of a busy machine found:

| Host | Cores that it got | Phones of 54,000 |
|---|---|---|
| Two cores of its own | 1.95 | 19,987 |
| One core | 1.00 | 11,865 |
| Shares a core with a host, or with a busy loop | 0.49, 0.50 | 5,763 and 5,650 |
| One of 13 on two cores that others used too | 0.05 to 0.07 | 0 to 678, the relays fewest |

The host beside the busy loop missed 16% of its outcomes, and no other over 0.06%. A trial seven seconds earlier had given it 0.11
cores. Half a second says little about a machine whose other work comes and goes.

An interrupted run stays on air, and would halve the next trial's cores although it is about to end. A host that is playing
therefore keeps its last count.

## The tree without the hosts that are away

Numbering the remaining hosts anew would move nearly all of them, and cost three handshakes each just before air. Swapping
each absent host with one of the last moves only those.

That opened a hole. A restarted host learns from its parents when they last heard its predecessor, which keeps a hanging
disk from hiding outcomes. A restarted stand-in first dials the parents of its own number, who never heard it, and the
operator tells it the time before its real parents answer. It now lets the time pass until one has, or for 400 ms. The first
test of this passed without the fix, because it had no operator.

## On 508 cores: each bottleneck in turn

[docs/internals/scale.md](../docs/internals/scale.md#ten-million-phones) has the machines and the final figures. The aim was ten million phones at 990
slots without GFNI, with at most one outcome in 100,000 changed. It was not met: such a cluster accepts 6.2 million.

1. **The end of the deadline.** With GFNI and single trials the hosts offered 7.1 million phones at the default spread of 950 ms,
   and 10.4 million at 860, about the shortest with which 990 slots keep the promise. All later runs took 860.
2. **The first segments.** Ten million phones without faults missed 40,139 of 250 million outcomes, 35,323 of them on one host in
   segments 0 and 1. Receivers now touch their heap before air (f73f56f), and no later run within its room missed in those two.
3. **The luckiest trial.** Two trials in a row differed on a host by about 9%, and by 29% at worst. So the luckiest of 61 was
   overrated by most of its slack, and the cluster's offer swung from 6.9 to 7.5 million. The dearest of three trials
   counts now. It costs about a tenth of the offer.
4. **A host that looked twice as fast.** That did not help the next run, where host-8 got 288 cards against a median of 152, and
   missed 2 million outcomes. We suspected its neighbours, but it had lost only 1% to them. The trial, made for one machine,
   times a single thread if the crowd would leave the cores under 40% busy. Host-8's even share fell just under that line,
   a lone thread has a whole physical core, and so it was dealt far more than its even share. A host now always times all its
   cores. The same run then missed 35,635 on the hosts that were not struck.
5. **Speed that changes during a run.** What is left falls on three hosts of 55 in each run, in scattered segments, and not when
   the faults strike. Other machines' work is the likely cause: the host that lost most to them lost over a tenth of its working time.
   It was not traced segment by segment. At 79% of the offer nothing was missed. A deal cannot follow this; only moving phones
   in mid-run could.
6. **The decoder.** A phone takes 36 µs a segment on these cores without GFNI, so ten million fill 360 of the hosts' 488 before any
   peak or slack. Even at 1,030 slots and a spread of 750 ms they missed 0.4%, with 99.9% of latencies within 396 ms.

Nothing else came near a limit. For ten million phones and 120 segments the operator took 36 s of CPU and 850 MB, and the run 193 MB of disk.

Release 0.3.0 cannot plan 990 slots. On the same machines without GFNI, at 1,030 slots, for 20 segments and with no faults:

| Release | Phones | CPU for an outcome | `missed` |
|---|---|---|---|
| 0.3.0 | 3,000,000 | 58 µs | None |
| 0.3.0 | 3,800,000 | 56 µs | 0.02% |
| 0.3.0 | 4,600,000 | 55 µs | 0.58%, with no warning |
| cd242cc, 120 segments with faults | 10,000,000, forced where it offered 7,600,000 | 32 µs | 0.40% |
