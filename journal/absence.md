# Absence: evidence in a segment's turn

## The problem

An absent phone does not count against the 99%, so absence is the easiest way to fake a kept promise.
It must rest on evidence and never on how the decode went, and overload must never pass for it.

## Which segments does a fault excuse?

| Rule | Why not |
|---|---|
| Those that have no result | It depends on the decode. A receiver that is too slow and also gets killed is excused for exactly its misses. |
| Those whose time from end of air to deadline the fault touches | With 50 ms segments and a deadline of 1 s, a 2 ms restart makes 20 segments absent, and "resumes within 2" can no longer be read from the outcomes. |
| **Those whose turn the fault touches** | Chosen. |

A turn is that same time, cut off where the next segment's begins, so an instant lies in one turn at
most. These three were compared on paper, not built.

The price is paid both ways. A phone that had decoded before its receiver was killed is absent all
the same, and keeps its layer. A phone that was still waiting for late slots after its turn, and was
then paused until the deadline, is `missed`. We accepted the second because it errs against the
promise.

A receiver that crashes by itself loses the results of that turn, even good ones. A process that has
broken may have written anything first.

## Telling a pause from overload

A thread that is short of CPU is always either running or in a run queue, and `schedstat` counts both.
What is left of the elapsed time, less chosen sleep, is a gap. Four things were not obvious.

- **The run-queue count is brought up to date only when the thread gets a CPU.** Read from outside, a
  starved receiver looks frozen. So each process reads only its own.
- **A frozen receiver cannot report, and the batch does not wait.** At the seal the host looks at any
  receiver that has not yet given the segment up, 250 ms past its deadline. In state R it is starved,
  and in any other it stands still. It looks again afterwards, in case it caught up in between.
- **Starting a child blocks until the child has had a CPU.** That is overload which shows as sleep,
  so the host excuses it. The cost is that a pause which begins in those milliseconds goes unseen.
- **Time stolen by a hypervisor is in neither count.** A gap must therefore outweigh the busy time
  around it. We reasoned this and could not provoke it.

With 160 and with 2,000 receivers at about twice the load that two cores carry (`receivers.md`), ten
runs gave 13.3 million `missed` outcomes and none absent.

The tests stand in for a cgroup freezer with a stop signal that the host is not told of, and for a
frozen host with a sleep on its thread.

## What went wrong

The first version reported the slots that were missing at a receiver's first try. We thought that the
safe side, since it only exempted more outcomes from comparison with `simulate`. The promise checker
showed otherwise within a quarter of an hour. With both towers cut off until 0.7 s before a deadline,
every host fetched every slot in time and every phone had its full layer, yet 5 of 12 hosts were
`cut_off`: they had "missed" slots that others heard, while out of reach. `explain` replayed the same
phones to layer 0.

A batch now lists what the final plays went without, and isolation is asked only about slots that never
came. To make that exact, phones whose channel corrupts packets are played again even after a success,
because a late slot can spoil them as it would have on time.

Writing the test for a 500-segment pause showed one more case. A virtual machine that is frozen with
its clock sees no gap at all, only a leap in run time when the feed next tells it. The leap is now
evidence too.
