# V3: A host whose starts keep failing is `down`, and the run is `kept`

Status: open
Found by: an independent tester, who is a model. Its test is case V3 of `tests/cases`.

- Harm: a false `kept`, and a wrong `slowest_resume`. Promises: B8, D6, D14.
- Steps: kill a host for 0.3 s, and hold its directory's lock for 8 s more. A port in use should do the same, but was not tried.
- Figures: 19 or 20 failed starts. Its phones are `down` for 9 or 10 segments, and `slowest_resume` is 1. A start that is slow for as long is
  `broken`.
- Cause (by reading): `HostRun::note_resumption` counts from the start that succeeded. One that fails before it has a reporter leaves no trace in
  `progress`, and `HostWard::note_death` reads only that file.
- Fix (not tried): let the supervisor pass the time of its first try on to the next process.
