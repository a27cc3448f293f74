# V234: Slow fading with a line of sight needs too many slots

Status: fixed
Found by: the comparison with true fading in [sinr.md](../decisions/sinr.md).

- Shows: 9 of 20 packets are refused at 0.5 Hz with k = 10, where true fading fails under half as often as allowed. At worst a layer gets 15 times its need.
- Cause: the chain's fades are exponential, and true ones are more even.
- Tried: chains of 3 to 8 states wasted more. Fades of 2 to 7 stages wasted less, but failed up to 1.8% where 0.5% was planned.
- Fix: [true fading](../decisions/true-fading.md) replaced the chain. The plan is now accepted, with a bound of 0.14%.
- Test: case V234.
