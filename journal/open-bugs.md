# Open bugs with no case

The [known issues](../docs/known-issues.md) have the open bugs that a test shows. These have no test yet. Most come from reading, so reproduce
each first. Where a fix left something over, the end of its file says what.

## Misses that no fault explains

- [KA9](bugs/KA9-whole-match-failed-isolation.md): In a whole match, hosts that nothing struck missed outcomes

## Left over from fixes

- [V172](bugs/V172-stale-operator-hides-a-crash.md),
  [V180](bugs/V180-restored-host-marks-a-finished-run.md),
  [V181](bugs/V181-lost-host-opens-a-directory-to-doubt.md),
  [V261](bugs/V261-closed-modes.md),
  [V282](bugs/V282-full-member-keeps-its-replacement-aside.md)

## Leads

Testers saw each of these once, or only read it. Nobody has repeated them.

- A blank-separated table with a name such as "East 2" and an empty last cell reads the neighbouring column.
- `import` takes a cut-off `.ts` in silence. `watch` stretches a lower rendition of another shape.
- After the collectors are restored, a new copy says that a fault which struck was not tried.
- Restoring a mid-run backup of every node can give `cut_off` rows to phones that had decoded.
- After the operator and both towers freeze together, faults are logged later than their absences.
- With segments of 20 s, restarting the collectors one by one left a plain cut `in_doubt`. With 3 s, a freeze of 0.15 s made two segments `paused`.
- Under systemd, `DynamicUser` may remove the word of failed starts from `/dev/shm`.
- If a member dies while the store is filled with over 1,000 plans, `run` can store its run and never air it.

## Unsteady or missing tests

- [KA25](bugs/KA25-stalls-fail-cases.md): A stall of the machine can fail tests
- [KA26](bugs/KA26-cases-beside-a-busy-neighbour.md): Some cases fail beside a busy neighbour
- [KA27](bugs/KA27-margins-with-waves.md): Three schedules' margins were not counted again with waves
- [KA28](bugs/KA28-fixes-without-a-test.md): Some fixes have no test that fails without them
- [KA29](bugs/KA29-promise-check-left-gaps.md): The check of 0.6.0's promises left out the full crowd and several faults
- [KA30](bugs/KA30-systems-never-tried.md): Some supported systems were never tried
- Left over from [S100](bugs/S100-planted-bug-caught-by-luck.md)
