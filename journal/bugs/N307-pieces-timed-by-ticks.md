# N307: Pieces of one walk pass for spots if their clock has a unit of its own and a large start

Status: fixed
Found by: an independent tester, a model, at 673c98f4.

- Showed: Two tables with 90 kHz ticks since 1970 were read as two spots, so the outage of 5 s between them was gone. e09af1e2 asked for `joined`.
- Cause: Each file's times were put in ms by the unit that it had measured for itself. Those differ in the sixth digit, which makes hours since 1970.
- Fix: A file hands on its times as written, with its unit. Files of about one unit are compared in the same one.
- Cost: None.
- Test: Case N307.
