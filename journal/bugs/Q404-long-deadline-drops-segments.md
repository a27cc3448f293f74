# Q404: with a long deadline, `receive` dropped segments on the way to a file

Status: fixed

Found by: an independent tester, a model.

**How it showed.** With `deadline_ms = 20000`, 225 of 750 pictures were lost.

**Cause.** After the lead-in, a deadline's worth of early segments queued behind the paced one, and the queue held only ten seconds.

**Fix.** It holds the deadline's worth as well.

**Cost.** None that was measured.

**Test.** `PlayersOutput.TakesAllThatCameBeforeALongDeadline`.
