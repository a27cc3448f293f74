# KB23: The speed probe is noisy, so a calm match can move phones

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

It read 0.78 to 1.55 of the truth, and calm matches moved up to 3.7% of their outcomes. Since [claims lapse on facts](../decisions/claims-lapse.md), the probe is needed only for an idle host's room, but it still sheds.
Deleting that, with its discounts, was not tried. Four calm matches at d376e285 moved nothing.
