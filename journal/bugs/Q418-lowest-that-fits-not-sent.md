# Q418: a lowest rendition that fitted the slots was not sent

Status: fixed

Found by: an independent tester, a model.

**How it showed.** 131,838 bytes in 139 slots of 1,000 gave `packets: 0`.

**Cause.** The last resort padded by up to 6% too.

**Fix.** If the padded size cannot go, the true one does.

**Cost.** None that was measured.

**Test.** `Fitting.SendsALowestThatFillsEverySlot`.
