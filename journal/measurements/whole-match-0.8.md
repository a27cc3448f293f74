# A whole match with stand-ins

## The question

Both earlier whole matches failed isolation: hosts that nothing had struck missed 18,756 and 46,719 outcomes ([KA9](../bugs/KA9-whole-match-failed-isolation.md)).
Do the [retry and the head start](../decisions/stalled-cores.md) end that over 90 minutes, and do [stand-ins](../decisions/stand-ins.md) leave a verdict that needs no excuse?

**It passes** if it is `kept` with no excuse, no unstruck phone differs from `simulate`, no phone is out for more than two segments, and the verdict comes within 15 s.
The checker demanded all that from 7d1ee522, before the run. A trial of 70 segments came first, and passed.

## The run

```sh
tests/promises/check match whole --out out/whole
```

The program was e09af1e2, and it ran once: 40,000 phones and 5,400 segments of `full-match.toml` at 1,165 slots, which is 0.5% above the smallest budget.
Its 20 hosts shared five virtual cores with GFNI, and the back end had two. Compilers and tests overloaded the machine's other 25 cores throughout.
For the first hour the simulation ran on the back end's two cores, at idle priority.

| Time, s | Fault | What it cost |
|---|---|---|
| 1,800 | `host-1`, a relay of the first tier, vanishes | Its 2,000 phones are in doubt for one segment |
| 2,700 to 2,720 | A zone is cut off, with seven hosts, a tower, a store member and a collector | Nothing. Its tower had plans for 11 s, and then stand-ins took over. |
| 3,600 | `host-20` is given notice, and goes | Nothing |
| 4,320 | A tower moves to a new address and an empty disk | Nothing |

## The result

**It passed.** The recount agreed with the verdict, and no rule was violated.

| | |
|---|---|
| Outcomes | 216,000,000 |
| `missed`, `feed`, absent and unreported | None |
| In doubt | 2,000 |
| Unstruck, and equal to `simulate` | 204,838,000, which is all of them |
| Played by stand-ins | 10,930,000 |
| Played again after a stall | 2,031 |
| The largest backlog | 998 ms, with a head start of 1,000 |
| The worst group | 99.65% |
| From the last deadline to the verdict | 9.9 s |
| The hosts' CPU time | 9,793 s, or 45 µs an outcome |

## What it does not show

- It ran before [previews](../decisions/previews.md), dealt rows and the faster decoder.
- The witness saw only five delays, of 42 to 71 ms, and no snapshot of the machine. One that stops it for seconds still costs outcomes, as any pause does.
- The backlog used the whole head start at least once. We did not trace whether a peak of the video or a neighbour did that.
- The checker did not yet demand that somebody stood in for each struck host. The verdict lists stand-ins for all eight.
- No recorder listened, so the rules on plans and acknowledgements were checked only as far as the stored batches show them.
