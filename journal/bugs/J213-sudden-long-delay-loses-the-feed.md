# J213: A host loses its feed for many seconds if the way to it suddenly slows by 0.4 s or more

Status: fixed
Found by: a fixer of the verdict, who is a model, while writing the case of J211.

## How it showed

All that went to a host took 0.8 s longer from 2.5 s on. It had no layer from segment 4 to the end of a run of 20, although the lead covers that delay. Release 0.4.0 does the same. At 0.4 s it struck one run in three.
The outcomes are `feed`, and some may be `in_doubt` or `cut_off`.

## Cause

The step is a silence of every parent, so the host dropped its links and dialled anew. The handshakes alone outlast the lead, and [the dials were given up too soon](J321-slow-way-never-redialled.md).

## Fix

The host keeps a silent link while it dials beside it, and holds back what comes on it until a dial has told a healed cut from a slow way. See [the design](../decisions/dialling.md#a-silent-link).

[An earlier fix was built](../patches/links-rival-dials.patch), and not kept. In it the host keeps a silent link while it dials beside it, and drops it only when a dial is answered within its 150 ms. If the old link
is heard again and a whole dial after that gets no answer, the way has only slowed, and the dials end.

To end them as soon as the old link is heard lost by reasoning. After a cut, TCP may resume one way a second before the other, and the host's fetches would wait for that.

With it, this case and J321 passed 10 times of 10 beside busy loops, and 27 schedules of `tests/promises` passed once each. But three schedules in which a long cut heals failed now and then.

| Schedule | Failed with the patch | Without |
|---|---|---|
| `first_tier` | 2 of 3 | 0 of 2 |
| `rack_of_hosts_cut_off` | 2 of 8 | 0 of 6 |
| `first_tier_cut_after_a_host` | 1 of 4 | 0 of 2 |

Four of the five failures shared their cores with other work. In the fifth, a host took 1.31 s from the end of the cut to its change of tower, against at most 0.94 s without the patch, and one segment was `in_doubt`.
The cause was not found. The builds also differed in other fixes, so the patch may be innocent. Many trials of builds that differ in it alone would tell.

## Cost

The first messages on a way that has slowed come 150 ms later still.

## Test

`tests/cases`, case J213. `Links.AreRenewedOnceIfTheOtherEndAnswers`.
