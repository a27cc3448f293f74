# The testers' original scripts, run again

Part of [the last check of 0.5](../final-check-0.5.md). Later fixes were not put through it again.

A checker who is a model, and wrote none of the fixes, ran all 158 scripts that first showed the known bugs, unchanged, on `bcdc1d6`.
Each had its own network namespace. There were four cores of a busy machine, where the heavy scripts ask for six. Light ones ran four to a pair of cores, and
the planner's ran beside the others at the lowest priority.

| | Scripts |
|---|---|
| Exited 0 at the first try | 147 |
| Did not while the cores were shared, and exited 0 with cores of their own | 4 |
| A known issue | 1 |
| Not counted as bugs | 3 |
| Cannot tell any more, and a copy with one change passes | 3 |
| Shown to be not truly fixed | 0 |

| Script | Exit | Reason |
|---|---|---|
| P9 | 1 | A known issue. 16 segments were off air. |
| H19 | 1 | No bug: `run --cluster` waits for every host, as the manual says. |
| N11 | 1 | No bug: large plans are slow. Neither answered within 60 s of CPU. |
| U10 | 1 | No bug: it asks for a column. |
| L1 | 2 | The new default of `shed_peaks` refuses its scenario. A copy that only adds `shed_peaks = true` exits 0. |
| O13 | 2 | It needs the replaced run to be still going, and such a run now ends at once. The project's case stops that run meanwhile, and demands the same. It was read, not run. |
| L8 | 2, twice | Its control comes first, and so pays for the first look's predictions, which the manual mentions: 10% and 12% of a core, where 10% is allowed. The browser cost 4% and 5%. A copy that looks for 10 s beforehand exits 0, with 3% and 5%. |
| H12 | 1, then 0 three times | 623 outcomes missed at the restarts, and none in calm, while the planner's scripts filled the same cores. Alone, none missed at the restarts. We take the shared cores for the cause, but did not prove it. The fixer also saw one such run in seven. |
| P5 | 1, then 0 | Too few cores, by its figures: among seven other clusters a host took 4 segments to resume, and 213 outcomes were `feed` or `off_air`. The bug gave 2,880. With a pair of cores there were none, and the run was `incomplete`, as the rules of absence demand. |
| P10 | 2, then 0 | Too few cores: the lab passed the script's 85 s. With a pair of cores it took 70 s, and nothing was off air. |
| U6 | 2, then 0 | Too few cores: one plan passed the script's 150 s at the lowest priority. |

## Passes that say less than they seem to

- N1, N4, N8, N9, U6 and W4 plan varying sizes, so the new default can change their work. Copies with `shed_peaks = true` exit 0 too. That of N4 first ran out of time at the lowest priority.
  U6 sheds nothing at its budgets either way, so only the project's case, which has other sizes, can still show that bug.
- H4, N3 and W3 pass by a refusal, which they allow. U7 passes because `plan` no longer prints its sentence.
- S10 and X1 pass on any TLS error, and X2 on any refusal of its settings. The project's cases have to show more.
- H11 passed narrowly, with 835 outcomes `missed` where 889 are allowed. P4 passed with 114 present misses of 240 allowed on shared cores, and with none on a pair of its own.
