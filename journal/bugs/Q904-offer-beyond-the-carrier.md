# Q904: plan offers a budget that it then refuses

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: "For that plan, add --set budget=876" on a carrier of 600 slots.
- Cause: the line about the leanest modes did not look at the carrier.
- Fix: 673c98f4 has it. Beyond the carrier, the line names only the modes.
