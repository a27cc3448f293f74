# KB25: With segments of 76 ms or less, a lane can starve a receiver, and a restart can take three segments

Status: open, with no case
Found by: a model's reading of the journal, the manual and the code at e09af1e2. It has not been reproduced since.

[Z200](Z200-a-lane-passes-a-receiver-over.md)'s fix tells only 32 segments apart. Keeping the whole number beside the futex was not tried.
