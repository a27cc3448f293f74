# The margins that CI now lists

## The problem

About one fault test in 850 failed by chance, and each was found by a refusal. Showing a chance of 5% for a whole run would take 59 clean runs. So CI now measures how near each test comes to its limits.

## What changed

| Change | Cost |
|---|---|
| The harness notes every wait, every command's end, the steps before each strike, each strike's lateness and the segments to resume. `.ci/margins` lists those over half used. | None that we saw |
| A test that gives `--fit`, or takes an advised crowd, must be alone, and the harness refuses it otherwise. Thirteen more tests are. | About three minutes |
| The tests of live video in real time run among the fault tests, and no longer beside linters and sanitizers. | None |
| Planted bugs are compiled in the first stage, so the fault tests only link them. | The quick tests compile with optimisation. |

## The first list, at 8a4aa037

All 664 fault tests passed. No strike was over 0.1 s late, and no wait for an event used over half its limit. Slow starts that cases provoke were listed too, and no longer are.

| Case | Used | Why |
|---|---|---|
| A crash just as the operator thaws, and its twin | 4.01 s of 4, and of 8 | The case sleeps for that time, and means to strike at once. |
| A member that only sends heartbeats | 6.1 s of 7 | Each member's turn lasts 6 s by design. |
| A pause beside a trickling feed | 6.7 s of 9.5 | It waits for its own pause, which ends at 6.7 s. |
| A host that is back in the next run | 17.4 s of 21 | It waits for the first run's end, with its `--wait` of 8 s, and for a second run to begin. |
| A broken run that must end within its wait | 19 s of 27 | That is the promise's limit, with 5 s of grace. |
| **Three cases of restored towers or collectors** | 3.5 s of 5 | Nodes are stopped, copied and started on air. Most of that is probably their time to leave, which we did not check. |
| **A video file that is briefly wrong** | 2.9 s of 4 | It waits until both towers have noticed. |
| **A goodbye to one collector** | 2.3 s of 4 | The host waits for a second receipt before it ends. |

Those in bold are set-ups that race the clock, and are not mended.

## Not done

- Unit tests in real time, and the limits inside the judge and `conclude`, note no margins. So V470 and H14 are not on the list, though [they are near theirs](margins-of-0.8.md).
- `run` can still choose the extra head start after one slow timing, which would fail `cohorts_stopped`.
- J123 still plants its records inside its outage, and now notes that time. B226, J300 and C39 still sleep for 4 s.
- All tests still share one disk.
- The whole CI took 44 minutes with most objects in ccache, so a fresh machine needs about 50.
