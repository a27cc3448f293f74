# A stalled core costs nothing

## The problem

Crowds that `--fit` had accepted missed outcomes with no fault of their own. In 32 runs with faults on a busy machine, most at 1.3 times that advice,
unstruck phones missed in 13, and three runs were `broken`. [KA9](../bugs/KA9-whole-match-failed-isolation.md), [KA10](../bugs/KA10-accepted-crowds-miss.md),
[V63](../bugs/V63-restarts-on-shared-cores.md) and [S321](../bugs/S321-a-short-cut-piles-waves-up.md) all come down to two rules of the simulator:

- A cohort's margin runs in wall time. Whoever takes its core for 50 ms costs it its layers, although a real phone has a CPU of its own.
- A crowd has one segment's time for one segment's work. What a stall takes beyond the slack stays unplayed.

Earlier cures went after each thief in turn, with priorities, lanes, cores set aside and smaller crowds. None can stop a hypervisor.
The first rule now has a *retry*, and the second an *extra head start*.

## The retry

| Option | Judgement |
|---|---|
| **Play the phones again, if the kernel shows that they were kept from their core** | Chosen. The decode that counts is whole, within the margin in wall time, and before the real deadline. |
| Count the margin in CPU time | No timely decode would ever have been seen, and a stop could no longer test the margin from outside. |
| Play them again after any overrun | A slow phone would get draws until one is lucky. |
| Go by the host's watch for pauses | It ignores waits for the CPU on purpose, and those are the cause. |

### The evidence

| Source | Sees stolen time | Cost when all is calm |
|---|---|---|
| [The run queue's wait](../patches/retry-by-schedstat.patch), from `/proc/thread-self/schedstat` | No | An open file for each receiver, and a read for each cohort |
| That, and each CPU's stolen time from `/proc/stat` | In steps of 10 ms, for a CPU and not a thread | The lines of all CPUs for each cohort |
| Those, read only after an overrun | | None, but the last reading may be minutes old. All waits since would speak for a slow phone. |
| **The thread's own time, and its count of sleeps** | Yes | Three system calls for each cohort, and no file or memory |

We first set out to add up the time that was taken. It is simpler to ask what is left. A thread that never slept was ready to run throughout, so all
wall time beyond its own was a wait in the run queue, a quota, or stolen. A stop, a freezer and a wait for the disk all count as sleeps, however brief, and rule a retry out.

The scheduler's clock leaves stolen time out only on kernels with `CONFIG_PARAVIRT_TIME_ACCOUNTING`. The time that the timer's ticks charge leaves it out on all.
So the thread's own time is the first, or the second and one tick if that is less. **We could not make a hypervisor steal on demand.** The second clock is tried only with made-up counts.
A kernel that counts no sleeps gives no evidence, and so no retry.

### What is played again, and when

The prototype replayed the whole cohort at once, up to three times, if it had itself taken under half of the margin. These changes were reasoned, and not measured apart:

| Now | Why |
|---|---|
| Only the phones that missed go back, to the end of the pass | The others have their true outcome. The burst may be over by then, and under overload every phone gets a first try before any gets a second. |
| They form new cohorts | The stall has shrunk those to a size that fits one time slice. Each enters its lane anew. |
| No limit on tries but the deadline | Each needs its own evidence. A phone of 2 ms would often lose three slices of 3 ms in a row. |
| The cohort's own time may be the whole margin | That is just when it would have been in time on a core of its own. |
| A phone keeps its better result | A try that the deadline cuts short must not take away a layer that was verified in time. |

We forgot that sizing's trial plays through the same code, with no deadline. A planted bug then kept it going for ever, and a busy machine could have done so too. The trial now gives no evidence.

## The extra head start

A heavy crowd's blocks open up to a second earlier, so that it may fall that far behind and catch up. A deadline beyond the segment's length counts towards that second.
Only the queue grows: margins, deadlines and turns stay. A brief overload can hide there, so the verdict gives the largest backlog.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Where the second comes from | The feed's lead of 2 s. A whole block used to lie idle for all of it. | Sending earlier, as [a short deadline does](lead.md#the-head-start). Six rules of evidence count from the time of sending, so every lost host would leave a second more in doubt. |
| A block that is late only for that second | Is not overdue. The crowd still has a frame, which is all that sizing counts on. | Blaming the feed. Sizing [now counts on half of the backlog](full-machines.md#the-dearest-stretch). |
| Who gets it | A crowd that fills over a quarter of some machine's room, and needs a twentieth of a core. `--fit` fills three fifths. | All. By a search, up to 262 of 415 real-time cases time their faults by the opening. And pauses would cost every run some doubt, as below. |
| How much | All or nothing | A ramp, which would give each run another timetable by the noise of one timing |
| When a block's clock begins | With its frame, or at its opening if that is earlier | A second before its frame. Rings would grow by a block even for segments of 1 s, and thousands of receivers map each. |
| A pause that ends within that second | Leaves the stopped cohort `in_doubt`, as under a long deadline | Absence from all that was open, which is five more segments of 200 ms. Or a retry, which would hide the margin from the outside judge. |

So the price is up to 64 outcomes of each receiver in doubt, for a pause of under a second. The judge allows just that, and only in such runs.
A light crowd with short segments still has only its frame: a stall that outlasts that costs it outcomes.

Blocks that open as soon as they are whole were also rejected. Each host would have its own opening, which the judge could not check.

## What each gains

Outcomes missed in each of two runs, on two vCPUs of a busy machine. The four programs differ by one line each, and took turns. `--fit` chose the crowd each time, which was 25,000 to 43,000 phones under the bursts.
A burst is 20 busy processes on every core for 0.4 s.

| | Neither | The retry alone | The head start alone | Both |
|---|---|---|---|---|
| Kestrel Arena, a margin of 50 ms, two bursts in 9 s | 241; 749 | 0; 1,893 | 272; 250 | 0; 0 |
| Case KA9: segments of 200 ms, three bursts in 5.6 s | 187,168; 107,797 | 192,959; 175,617 | 256; 384 | 0; 0 |
| Case V63: the back end restarts | 0.11%; 0.23% | 1.10%; 0.26% | 0; 0 | 0; 0 |

Neither is enough alone. The head start saves the phones that were never played, and the retry the one cohort that each burst catches.
We had expected the retry to cure V63. It is the head start that does, and alone the retry may even cost there, since it spends time that is lacking. Two runs cannot tell.

With both, KA10 and S321 missed nothing in four runs each, V63 in six and KA9 in five. Bursts of 1.1 s on 32,000 phones missed in three runs of eight, and one of those was `broken`: that is past what a second can hide.
The schedules `overload` and `starved_host` are `broken` as before.

Reading the evidence takes this many microseconds. Each is the median of 501 readings, on 32 vCPUs:

| | Warm | After a sleep, with 8 MB through the cache |
|---|---|---|
| The thread's time and sleeps | 0.6 | 4.5 |
| `schedstat`, already open | 0.4 | 5.3 |
| `/proc/stat`, already open | 12 | 28 |

So a receiver of one phone pays about 5 µs a segment, and a cohort of 64 under a hundredth of its time.

On 48 rented hosts with 2.5 million phones, while up to half of the cores' time was stolen, one run retried 4,211 outcomes. It missed 3,958, all by [a fault of the lanes](../bugs/Z200-a-lane-passes-a-receiver-over.md)
that the head start had laid open. A second run missed none.
