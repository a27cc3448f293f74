# KA14: A few lost hosts leave a run `incomplete`

Status: fixed
Found by: the [check of the promises](../promise-check-0.6.md), run by a model.

## How it showed

Every drill that lost 3 hosts of 20 was `incomplete`. Each host left 5 to 10 segments `in_doubt`.

## Cause

A host was `gone` only from the block that proved it. That block leaves after the host's links have timed out, and its turn ends 4 s later still.

## Fix

The proof is dated back. A host that runs on either gets its next batch to a collector, or tells a parent within 1.5 s of that deadline. So if neither happened,
it was dead, stopped or cut off from everybody by then. It is `gone` from the turns that a kill at that time would excuse. Until the proof, all of these must hold:

- All three collectors called the roll and stored reports, and both towers are accounted for.
- No parent told of any host's unsaved batches.
- The host's links closed as soon as a dead machine's do, so it did not hang or starve for long.

What its feed had already lost stays in doubt.

| Not built | Against |
|---|---|
| Date it back to when its links closed | By arithmetic, four segments of 1 s stay in doubt, which is 1% of such a drill. |
| Record when each link fell silent | Rolls, batches and towers' records would all grow, and idle links are quiet for 1.5 s anyway. |

## Cost

A host that is cut off for good may have played the 2 s of blocks that it held, and is `gone` from those too. Its own account replaces that if it returns.

If a tower or a collector is lost with the host, the doubt is as long as before: the host may have played on beside them.

## Test

`tests/cases`, case KA14. `Losses.ByThemselvesLeaveInDoubtOnlyTheTurnsWhoseBatchesWereNotYetOverdue`. The judge now allows `gone` in the turns in which it allows `down`.

## Still open, with no case

If a tower or collector is lost too, the run can still be `incomplete`. This was not reproduced.
