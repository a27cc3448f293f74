# KB30: An idle replay thread can hold one of SQLite's locks

Status: fixed
Found by: a model's reading of e09af1e2.

The replays on air ran in the operator's process, and shared SQLite's mutexes with the worker that copies reports. They now have a process of their own.
[Q603](Q603-run-waits-for-idle-work.md) has the cost and the test.
