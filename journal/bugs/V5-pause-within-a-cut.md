# V5: A pause within a cut leaves the cut's first segments in doubt

Status: open
Found by: an independent tester, who is a model. Its test is case V5 of `tests/cases`.

- Harm: a needless `incomplete`, where 0.6.0 says `cut_off` and `kept`. The fixes of T110 and T205, in 7331d8d8, caused it. Promises: B6, D7.
- Steps: cut a host off at 2.5 s, pause it from 3.7 to 4.7 s, and reboot it at 7 s. Two segments are `in_doubt`.
- Cause (by reading): `HostRun::confirm_clock` marks a batch once, on waking. The pause has reset its time of listening, so the mark names no silent
  collector.
- Fix (not tried): mark it again once the host has listened long enough.
