# The cluster of 0.7.0, and what a redesign could end

A model that wrote none of it ran 491e7f72 on seven cores of a busy machine, with the project's recorder and rules of its own. Up to 19% of the CPU time was stolen.

## Random faults

Each run had 18 nodes in namespaces, and 60 segments of Kestrel Arena. There were 433 kills, pauses, cuts, wipes and restarts in all. A tower and two members
always stayed up. A *heavy* crowd is 1.3 times the advised one.

| Crowd and faults | `kept` | Needlessly `broken` | `incomplete` | Unstruck outcomes unlike `simulate` |
|---|---|---|---|---|
| Advised, one in 5 s | 6 | 0 | 0 | 56 of 5.6 million |
| Heavy, one in 5 s | 16 | 2 | 0 | 70,416 of 41.3 million |
| Heavy, one in 2 s | 3 | 1 | 0 | 70,996 of 8.1 million |
| Heavy, with wiped hosts | 1 | 0 | 3 | 16,984 of 9.1 million |

No layer was false, no segment had two plans, no late decode counted, and all 19,913 acknowledged batches survived. But isolation failed in 13 of the 32 runs,
always as `missed`. The `broken` setup broke with no fault too. So the weak point was a core that is taken away, and not the protocols: see
[stalled cores](../decisions/stalled-cores.md). The `incomplete` runs were S227. The one new bug was [Y14](../bugs/Y14-a-refused-run-breaks-the-run-on-air.md).

## Growth

Thirteen runs back to back, a run of 900 segments that lost a relay, and two rolling restarts all went through. A busy neighbour on one core broke a run, a host
that came late got no phones, and a second user [took the air unasked](../bugs/Y16-a-second-run-ends-the-match.md).

| Hosts | 30 | 100 | 300 |
|---|---|---|---|
| The operator: % of a core, and MB | 2.6, 35 | 5.2, 56 | 12.2, 117 |
| A collector | 1.5, 27 | 3.0, 40 | 7.7, 79 |
| CPU seconds of a collector's restart | 0.45 | 1.1 | 3.1 |

Towers and hosts stayed flat. A straight line filled the operator's thread near 2,800 hosts, and [real machines](../measurements/trials-0.8.md) later gave 1,600.
The restart's 10 ms for each host led to [the handshakes](../decisions/handshakes.md). Ten million very cheap phones were `kept` for eight segments, with a peak of 860 MB in the operator.

## The design that followed

[Stand-ins](../decisions/stand-ins.md), [the precedence](../decisions/precedence.md), [replay](../decisions/replay.md) and [adding hosts](../decisions/adding-hosts.md) have its options.
[Its models](../patches/study-stand-ins.patch) gave one more result. At 85% load, with machines at half speed for a tenth of the time, they missed:

| As 0.7.0 | With moves | With 1 s more head start | With both |
|---|---|---|---|
| 3.6% | 0.66% | 2.2% | Nothing |

Moves gain nothing on one machine. Stand-ins everywhere would have disturbed up to 148 of 415 cases and 12 of 29 planted bugs, and between separate machines only 3 and none. So that is the default.

## The known bugs

We also read each of the README's 24 bugs, to see which the redesign would end.

| Expected | Bugs | In 0.8.0 |
|---|---|---|
| Ended by the retry, the head start, moves, the precedence or replay | KA10, V63, S321, V101, V500, V14 | Fixed |
| In need of a fix of its own | V301, V412, V482, V450, V252, V131, V300, V470, V407, V231, V232 | Fixed, with any rest in its file |
| Two histories leave the same evidence, or two truths the same file | V120, V365, V455, V132, V200, V201, J211 | Open |
