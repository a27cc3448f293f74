# N304: A table's outage is shortened by the delay that built up before it

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

- Showed: In a table of times and sequence numbers, the delay grew to 400 ms before each outage of 500 ms. `fit` gave outages of 110 ms, and the plan of 108 slots was `broken` on the same losses, which need 138.
- Cause: A lag that grows slowly was taken for a slower sender, and its fall for a faster one. So the lost packets were squeezed between two arrivals.
- Fix: Lost packets last at least as long as at the pace of the packets heard around them. What an outage seems to make up for beyond that is a delay of the packets before it, and counts like any other. The example now gets 186 slots, for its losses and its delays.
  An unsteady sender does not show where the delay began, so there only the outage gets its length back.
- Not chosen: Never replaying a lost packet faster than the interval. That stretches the outages of a sender that truly is faster for a while.
- Cost: A key frame that is sent in a burst and lost whole leaves the same bytes, and is now read as the longer outage. A delay that drains while packets are heard is still [KB9](KB9-slowly-growing-queue.md).
- Test: `ReplayByTime.ADelayThatGrowsBeforeAnOutageDoesNotShortenIt`, and `ADelayDoesNotShortenTheOutageOfAnUnsteadySender`.
