# T700: Figures are wrong where moves, events, streams and peaks meet

Status: fixed
Found by: an independent tester, who is a model.

- Showed: As T701 to T717 and T804 to T814.
- Cause: Each figure built its own picture of the run.
- Fix: Those bugs have their own fixes. This case looks for more of the kind: it applies each figure and offer of seeded scenarios, and holds it
  against `simulate`.
- Test: case T700.
- Cost: None.

## A search with new seeds

None of 6,613 checks failed. Each seed ran alone, as `SEEDS=N:N+1 tests/cases/try T700`, four at a time on four cores.

| Commit | Seeds | `SLOW=1` | Passed | Stopped after 240 s |
|---|---|---|---|---|
| 1033be44 | Every fourth from 40003 to 40099 | Yes | 18 | 7 |
| 1033be44 | The others from 40000 to 40098 | No | 75 | 0 |
| 19792c97 | Every sixteenth from 40115 to 40547 | Yes | 28 | 0 |
| 19792c97 | The others from 40100 to 40546 | No | 420 | 0 |

- The stopped seeds are 40023, 40027, 40051, 40059, 40091, 40095 and 40099. They had the lowest priority beside builds and tests. Five had got as far as
  the advice, and two as far as planned events. A profile of 40027 showed the search for advice sweeping a trace.
- Of the 541 that passed, 15 skipped the checks of planned events, as the case does where a group has two traces or chains.
- From about seed 40066 on, each run's search for its page's advice was killed to save time. No check reads the page: the advice that is checked comes from `layercast advise`.
- The generator draws no `sinr_db`, so this says nothing of fading.
