# Q415: with `shed_peaks`, ordinary segments lost their top rendition, and were said to keep the promises

Status: fixed

Found by: an independent tester, a model.

**How it showed.** With the lowest rendition 1% over its row, 10 of 10 segments had `sent: [1]`, `dropped: []` and `keeps_promises: true`.

**Cause.** They were padded to the only foreseen size that covered them, which was the peak. The encoder threw nothing for it, and that passed for a
certificate.

**Fix.** A size serves as a cover only if the planner certifies it as it is sent. `dropped` is every rendition that came and has no slots.

**Cost.** One certificate for each foreseen size that is used, where the plan sheds peaks.

**Test.** `Fitting.PadsToNoPeakThatThePlanSheds`.
