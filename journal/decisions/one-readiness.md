# One check of readiness

`status` and the metric read a node's `trouble`. A new run's trial guessed from three other fields. Testers found five ways to make them
disagree (T308, T313, T404, T510, T511), and three of those ended the run on air for one that could not start.

| Option | Outcome |
|---|---|
| Add each case to the trial | Rejected. M501 was fixed so, and these are what it missed. |
| Have `status` order a trial | Rejected. A node keeps one result, so it would spoil that of a run, and the metric would gain nothing. |
| Each node keeps trying its own work, and all three read the result | Chosen. |

Every node writes a file. A tower also asks the ledgers, a host needs a way to a tower, and a collector repeats a commit that failed.
What hinders only the run on air, such as its missing video, is no longer a trouble: it would keep out the run that mends it.

A struck node cannot be asked, and is taken to be sound. A deaf one is forgiven only if faults leave too few towers or members for it to hear.

The checks lag. A partition shows after 3 s, and a disk's failure within 3 s.
