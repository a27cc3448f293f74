# Q511: On Wi-Fi, the unicast rival is five times too dear

Status: fixed
Found by: an independent tester, a model, at e09af1e2.

- Showed: with 10 phones at 5 dB and 290 at 30 dB, `plan --compare` quoted 600 MHz for unicast. Each phone at its best rate takes 113.
- Cause: the scenario has only the chosen rate left when the rivals see it.
- Fix: unicast puts the scenario into each rate's shape, and gives every seat the one with the least air time.
- Left: the broadcast rivals and `if_named` keep the plan's rate or span, so they can come out too dear.
- Test: case Q511.
