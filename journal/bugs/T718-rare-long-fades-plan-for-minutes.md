# T718: Rare long fades make `plan` take minutes

Status: fixed
Found by: an independent tester, who is a model. Its test is case T718 of `tests/cases`.

- Harm: `plan` looks hung.
- Steps: four groups under `shared_fades = { loss = 0.003, burst_ms = 30000 }`.
- Figures: 96 s of CPU time, against 5 s at 0.002. With two modes and alternating losses, there was no answer after 9 minutes.
- Causes: `Tables::find_rates` added packets up to the limit of slots, if the fades alone cost over half of what is allowed. And a correction of 1.8,
  sampled at 77 slots, was applied to the fades at every larger budget. So no budget seemed enough, and a scenario that needs 81 slots was refused.
- Fix: the first stops once four times the packets lower the failure by under 5%. A correction is sampled anew at four times its budget.
  The four groups now take 6 s.
- Cost: where no budget is enough, one more sample each time the budget is four times as large.
