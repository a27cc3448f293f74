# Records of deletion

The store could not tell a deleted record from one that it never had, and guessed differently in two places. A member
that joined took etcd's word, and erased whole runs ([S1](../bugs/S1-rejoin-erases.md)). A rebuild took the ledgers' word,
and brought deleted runs back ([O8](../bugs/O8-deleted-run-returns.md)).

Only the last of these options was built, so there are no timings to compare.

| Option | What decided |
|---|---|
| Set a ledger aside when it has what etcd lacks | Every member that missed a deletion would do so, and the run stays out of reach. |
| One mark, with every lower serial deleted | Runs are deleted out of order. And a store that ran a while on empty disks would cover runs that it never saw. |
| A mark, and a list of the runs below it that are kept | The same fault: the list cannot name what the store never saw. |
| Drop a record of deletion once all three ledgers have it | A backup that is older than that brings the run back. |
| One record for each run, for good | It grows by about 60 bytes a run, which is 220 kB for ten runs a day over a year. |

With these records the store's content only grows, but for what a record covers. So merging two copies is the same
whichever comes first, and a join, a rebuild and the steady comparison can all share deletions with the same code.

The serial and the run's id are both in the key. Plans are stored by id and the rest by serial, and a key with no value
of its own can never be disputed.
