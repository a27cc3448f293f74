# A claim lapses on what was played

## The problem

A host's beat was a forecast from [a probe](speed-probe.md) of its cores, and nothing took it back. Two testers found seven ways to slow a host that the probe
could not see: brief stops, neighbours under `nice`, many receivers in a small share, phones that overrun their margin. In each, the host's phones were out
for nine to thirteen segments while other hosts idled. The cause was our rule that no outcome may steer a move.

That rule was too wide. Whether a seat was *finished in time* may steer a move. Which layers it got still never does, and a late try at home still counts as missed.

## The design

As a turn ends, the host counts the seats that it finished in time, its own and its guests apart. Its `TrackRecord` turns that into a bound on what it claims.
A turn that lacked slots says nothing, and nor do seats that came after the block had opened. A block that was whole but late does count: the link may be what is slow.

| Choice | Taken | Rejected, by reasoning | Why |
|---|---|---|---|
| What a home gives up | All its seats | What it lacked, and a margin | The turn in which a fault begins understates it, and a second wrong guess is a third segment out. |
| What a stand-in gives up | Eight guests for each that it failed | All its guests | One that is 2% too full would overfill the others, and they it. |
| What becomes of a lapsed claim | It is played until another has it | It is dropped at once | After a stall of all hosts nobody has room, and all guests would be out. Dealing them anew doubles the work of the open segments. |
| When a home skips what stand-ins hold | Only after it was late | After any failed turn ([N502](../bugs/N502-two-pauses-break-a-run.md)) | A stand-in's pause then made misses of an idle home's phones. |
| Who may take it | Room only, after the seats of lost hosts | Reserves too | Two hosts that both failed would swap their phones. |
| The way back | Trials of 1/16, 1/4 and all, beside the stand-ins | A timer | A late try at home cannot be mended, so a wrong guess must be small. |
| When a turn is judged | At its deadline, or 0.5 s after its end if that is sooner | Always at the deadline | Under a deadline of 9 s, the stand-ins would have sealed eight more segments. |

The wait before a trial starts at 0.75 s, and doubles up to 48 s while trials fail.

## What it gave

The most segments in a row for which a phone was out, in one run of each tester's script:

| Fault | Before (673c98f4) | After |
|---|---|---|
| Eight busy loops beside 40 receivers (Q204) | 12 | 1 |
| Three loops under `nice` beside two hosts (Q203) | 11 | 1 |
| Stops of 0.4 s in every 0.8 s (Q103) | 10 | 1 |
| A stand-in that stops for 0.1 s in each second (Q201) | 13 | 1 |
| Six loops beside two dear phones (Q102) | 9 | 1 |

## What it costs, and what is left

- One late phone, or one killed receiver, moves all of a host's phones for five to eight segments. That takes room, and no outcome.
- The segment in which a slowdown begins is still missed, and that can break a short run.
- The probe keeps all its discounts. Only a forecast can move phones *before* one misses, and no run has yet shown which of them are now idle.
- If room is short for the lapsed claims of several hosts, the lowest-numbered gets it first.
- A host that has yet to win back its own seats offers only a reserve. If the other host of a pair slows down just then, its phones wait for that host's trials.
