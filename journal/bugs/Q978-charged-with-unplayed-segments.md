# Q978: After Ctrl-C, a fault is charged with segments that were never played

Status: fixed
Found by: an independent tester, a model.

- Showed: A host was down at Ctrl-C. Its fault cost 1,200 outcomes, of which 800 were of segments that no host had played.
- Cause: At the end of a run that was cut short, a host's missing outcomes were charged whenever a fault lasted then.
- Fix: They are charged only up to the last segment that any host reported, unless the run has one host, no report at all, or a host that is written off. No verdict depends on it.
- Test: `FaultCostsTest.AFaultIsNotChargedWithSegmentsThatNobodyPlayed`.
