# Q939: Accepted restarts of relays take up to five segments, and other hosts miss

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

On 8 cores, `run` accepted 192 hosts of which the first 76 restart at once. They took 3 or 4 segments to resume, and the run was `broken`. Restarting the last 78 of 190 was `kept`.

## Cause

Sizing counted only the hosts that start. The first hosts are relays, and each host that loses all three of its regular parents dials many others just then.

## Fix

Each such search counts as much as a start, if it falls among the restarts. For 57 of 144 hosts on 6 cores, the old figure was 1.9 s, and they took four segments. The scenario is now refused.

To take the other hosts' usual load off the cores would have refused it too, but also the restart of the last 78, which is easy.

That a search costs one start was not measured apart. It rests on both being mostly a dozen handshakes. The search itself is still unbounded, so relays that die unannounced on one machine can still slow each other.

## Test

`Dealer.CountsTheSearchesOfTheHostsWhoseRelaysAllRestart`.
