# N310: A stale SINR is read as service beside `skips`, or in short spells

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

- Showed: In an hour's log, a modem held its last SINR for 12 minutes. The plan was feasible for all seats if that came in twelve spells, or with `skips = "time"`.
- Cause: The check of [Z2505](Z2505-stale-sinr.md) looked for a time only among the unread columns, and `skips` or `where` may have read it. It also held each spell alone against 2% of the rows.
- Fix: Any column of times makes a log, and the spells are added up.
- Cost: A log with many stops in which a true reading lasts twenty times as long as usual is refused too. `where = { SINR = "!none" }` reads it.
- Test: Case N310.
