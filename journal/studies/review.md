# A review of the design of 0.7.0

A model held 491e7f72 against ns-3, Roc, Aeron, srsRAN, TigerBeetle and FoundationDB. It found the foundations sound, but channels, codes and claims to be bags of
flags, so that each fix adds a branch. 0.7.0 only fixed bugs, and grew from 81,200 to 92,600 lines. The savings below were its estimates.

| Step | Lines saved | What became of it |
|---|---|---|
| The planner's channels behind one interface | 1,600 | [Built](../decisions/channel-interface.md). It added 185. |
| Accept only tables with fixed headings | 3,300 | [Not built](../decisions/rows-that-are-no-readings.md), since users would convert files by hand |
| Each code as a type | 170 | [Built](../decisions/code-types.md) |
| Evidence as typed claims on one timeline | 300 | Not built. `Incarnation::Mark` held eleven unrelated claims, and seven files compared formats 18 times. The risk is a false `kept`, so it should follow virtual time. |
| A local run sized as a cluster of one machine | 220 | [Built](../decisions/full-machines.md) |

It also asked for a shorter README and changelog, and for folders in this journal, which they got. [CI's time](../measurements/ci-time.md) has its ideas for that.
It expected 24 to 28 minutes, which we did not reach.

## Virtual time for the whole cluster

At that commit 584 fault tests waited for real time, and the cluster read a global clock on 240 lines. Towers, hosts, collectors and the feed could run on seeded time behind
`Loop`, `Link` and `Worker`. That would take a clock for each node, a simulated network, a layer under SQLite, a fake etcd and receivers in process: about 3,000 new lines, and 60 changed files.

It cannot test etcd, the kernel or overload, so it would replace no fault test, and only stop their growth. We did not build it. New logic is given its time instead, so that
[stand-ins](../decisions/stand-ins.md#what-the-simulation-shows) do run on seeded time.
