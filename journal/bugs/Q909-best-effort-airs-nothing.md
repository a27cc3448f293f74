# Q909: with `--best-effort`, nothing went on air, and it was said to keep the promises

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Segments that were too large had `sent: []`, `dropped: []` and `keeps_promises: true`, with no warning.

**Cause.** That of [Q415](Q415-padded-to-a-shed-peak.md): with this option the encoder takes any size.

**Fix.** The same. Where the run keeps its promises, `promised_plan` now tries for a certificate first, so the option changes nothing. Where it does
not, every segment says `keeps_promises: false`.

**Cost.** None that was measured.

**Test.** `Fitting.TheBestEffortChangesNothingWhereThePlanKeepsItsPromises` and `Fitting.APlanThatWasInsistedOnKeepsNoPromise`.
