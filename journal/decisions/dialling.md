# Dialling over a way that is cut, lossy or slow

## The problem

All three are silent, and each wants something else. The kernel repeats a SYN after 1 s, and a message after 200 ms, doubling. The feed's lead is 2 s.

A link that had closed gave each dial 150 ms, which suits a cut and never connects on a slow way ([J321](../bugs/J321-slow-way-never-redialled.md)). A first dial
was left to the kernel, which suits a slow way and not a lossy one ([C50](../bugs/C50-restart-on-a-lossy-network.md)): at 18% loss, a third of all dials lose their SYN or its answer.

## The connection

| Option | |
|---|---|
| One attempt at a time, with a patience that doubles | Not built. After a cut of 1.2 s the next dial could be a second away. |
| A patience from the link's last round trip | Not built. A first dial has none, and a way can slow. |
| [Whole TLS connections as rivals](../patches/links-rival-dials.patch) | Cured J321, but three schedules in which a long cut heals failed 5 times of 15. |
| **Bare sockets as rivals** | Built. The link sees only the winner. |

The first attempt stands. Beside it, one quick attempt after another gets 30 ms at first, and 150 ms from half a second on. At 18% loss on a short way,
a steady 150 ms would leave one dial in nine unanswered after 250 ms, by arithmetic. This leaves one in 260.

A first attempt that connects through a repeated SYN is taken only if one more quick attempt fails. Linux may start such a connection with a window of one packet. We guess that this
is what the earlier patch met after long cuts, and did not show it.

## The first messages

From the handshake to the run time a host needs about ten messages in turn. At 18% loss, two of them are lost in the mean. So both ends begin with the store's timer of 10 ms,
which must be set before the SYN, as the first round trip fixes the timer.

They go back to the usual one after 1 to 1.5 s. Keeping it was not tried: it would take a queue on a stream's way for a loss, and would move the moments at which every link resumes after a cut.

## A silent link

A host dropped its silent links and dialled anew, which a way that has only slowed cannot afford ([J213](../bugs/J213-sudden-long-delay-loses-the-feed.md)). Now it dials beside the link.

| What happens | The link |
|---|---|
| A dial is answered, or refused | Is dropped. The new connection takes its place. |
| A message comes, and a new dial then gets no answer in 150 ms | Goes on. |

Until then its messages are held back. The earlier patch passed them on, so a host heard the end of a cut and then a second, brief silence, which excuses nothing.
Held back, a cut looks to the host's record just as it did when links were dropped at once.

## The result

Case C50 passed four times of four, and J321 and J213 twice of two. Of 33 schedules with cuts, restarts or a bad network, run once each, 32 passed.

`cut_while_towers_are_silent` failed. Its cuts heal at 17.5 s, and the block of segment 16 ends at 17.75 s. Hosts 3 and 10 were back in time to fetch a part of it,
and 86 of their outcomes were `in_doubt` where the judge wants `cut_off`.

We first held the design back for that. But the old dials then failed the same schedule, so the fault was in the rule for excuses: [M2](../bugs/M2-stale-feed-failure.md).

The old dials also made case C35, of a slowed uplink, fail now and then: 1 time of 12 at bd983b5, and 3 of 16 just before this change. With it, C35 passed 32 times of 32.
