# T718: Rare long fades make `plan` take minutes

Status: open
Found by: an independent tester, who is a model. Its test is case T718 of `tests/cases`.

- Harm: `plan` looks hung.
- Steps: four groups under `shared_fades = { loss = 0.003, burst_ms = 30000 }`.
- Figures: 96 s of CPU time, against 5 s at 0.002. With two modes and alternating losses, there was no answer after 9 minutes.
- Cause (by reading, and one stack): `Tables::find_rates` adds packets until a layer fails half as often as allowed. If the fades alone cost more, it
  climbs to the limit of slots.
- Fix (not tried): stop once the failure no longer falls.
