# Q905: idle slots counted as lost (also Q976)

Status: fixed

Found by: an independent tester, a model.

**How it showed.** `receive` said "40% lost" on a link that lost nothing.

**Cause.** Loss was counted against the budget.

**Fix.** In 673c98f4, it is counted against the numbers of the rows.

**Cost.** None that was measured.

**Test.** `Playing.CountsAsLostOnlyWhatWasSent`.
