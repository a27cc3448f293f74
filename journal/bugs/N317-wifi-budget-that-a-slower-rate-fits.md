# N317: On Wi-Fi, a budget that a listed rate fits is refused

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

- Showed: With `rates = [6, 12, 24, 54]`, 55 slots were refused, since 24 Mbit/s need 64. With `rates = [6]`, 50 were enough.
- Cause: The rate was chosen for the least air time, but a budget counts frames.
- Fix: If a given `budget` is too small for that rate, the slower ones are tried, the fastest first. The planner itself is asked, since an estimate would refuse some budgets above one that it accepts.
- Cost: With a `budget`, the search for a Wi-Fi plan runs twice, and once more for each rate that is tried. A plan that fits no rate, or has no `budget`, still quotes the `min_budget` of the rate with the least air time.
- Test: `BestPackets.OnWifiHaveASlowerRateIfOnlyThatFitsTheBudget`.
