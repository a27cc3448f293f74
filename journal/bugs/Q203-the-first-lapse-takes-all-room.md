# Q203: When two hosts slow down together, the first can take all room, and the second keeps missing

Status: open, with no case
Found by: an independent tester, a model, at e09af1e2.

This is what is left of [Q104](Q104-neighbours-under-nice.md). Three machines of one core have two hosts each, and play the crowd that `--fit` gives. Three busy loops at niceness 1 run on the first.
With 63,000 phones, nobody is out for over a segment. In one run of three, `--fit` chose 90,500. The host that failed first had all its phones moved, and the second kept missing.
2,011 of the first one's phones were also out for up to four segments.

## Cause, by reading

Room was probably short, in four ways that add up. No run has confirmed them, and no fix was tried.

- Each of the two hosts gives up all its seats, a third of the crowd together, although their core could still play some.
- A stand-in offers `fill` times `trust`, or 86%, of the lowest of its last eight readings. The script only checks that 90% of sizing's figure would do.
  At that limit, the four others offer room for 28% of the crowd.
- `Decider::deal` serves one home after another, and nothing takes room back for a later one. Lapsed claims get no reserves.
- That fills the stand-ins to the brim. One that then fails a guest gives up eight, which nobody has room for. It plays on with all, so some stay out, as in [Z2301](Z2301-a-full-stand-in-leaves-a-few-guests-out.md).

A fix might let a home keep what it has just played in time whenever room is short.
