# Q902: video within the printed headroom lost its promised rendition

Status: fixed

Found by: an independent tester, a model.

**How it showed.** At 1.22 times its size, of a printed 1.42, rendition 2 went in 0 of 6 segments.

**Cause.** The headroom asks for each group's mean at `promise`. `send` asked for a certificate of the worst phone at `plan_for`.

**What failed.** The first try asked that every rendition be sent, but the plan gives one that is nobody's target no slots.

**Fix.** A segment with no certificate goes whole if it is within the headroom of a certified size. It is reported with `keeps_promises: false`, and a
warning.

**Cost.** The headroom is worked out when it is first needed, which delays that segment.

**Test.** `Fitting.SendsAllThatIsWithinThePrintedHeadroom`.
