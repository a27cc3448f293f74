# V231: Simulated phones do not meet Doppler echoes

Status: fixed
Found by: a model's check of the planner's figures. It is left over from [S142](S142-packets-in-step-with-doppler.md).

- Shows: with fixed sparse packets, `simulate` misses 0.06% where true fading misses 1.1%. `predicted` and the bitrates agree with the phones.
- Cause: a phone follows its seat's chain.
- Not built at first: draw each phone's fading from a true field. No recursion could then give `predicted`, and stored runs would need the chain for `explain`.
  A slower chain for all phones [was tried](../decisions/sinr.md), and still fell short.
- Fix: [true fading](../decisions/true-fading.md) replaced the chain. Phones now miss 0.92%, where true fading misses 0.88%.
- Test: case V231.
