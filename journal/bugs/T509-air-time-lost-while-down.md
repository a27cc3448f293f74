# T509: The towers' counters miss the air time that is lost while both are down

Status: open
Found by: an independent tester, who is a model. Its test is case T509 of `tests/cases`.

- Harm: a wrong metric. The verdict is right. Promise: D147.
- Steps: kill both towers for 6 s, and add `tower_slots_late_total` to `tower_slots_unplanned_total`.
- Figures: 46 to 123 slots, where 4 or 5 segments of 120 are `off_air`. A pause of that length counts 497.
- Cause: `Transmitter::send_due_bundles` starts at the oldest useful slot, and counts nothing before it.
- Fix (not tried): count the slots since the progress on its disk as late.
