# One list of whole runs

## The problem

Testers found six ways to erase acknowledged outcomes (S6, O1, O4, O9, R11, O15), and [R5](../bugs/R5-fetch-does-not-mend.md) was a
seventh. [The first design](fetching-runs.md) had a list in the store and another on the collectors. They were filled at different
moments, both went by wall clocks, and a partial copy that nobody had read counted for the store's.

## Who decides

| The collectors erase a run | Why not, or why |
|---|---|
| By their own list, with the store's numbers | Still two lists to keep in step, and a damaged number still reorders them. |
| When they read the store | etcd takes no collector's keys, and they would need a client for one question. |
| When the store has deleted it | A match of over 5,000 plans leaves the store at the very next start. Its reports would go too, where they used to stay for four more runs. So would those of a run that a host still owes. |
| **When an operator has read from the store's list that four runs were whole after it** | Chosen. The list only grows, so that fact never becomes false. Collectors keep a set of such ids, which merges by union and has no order to damage. |

The listing hides by the same list, so no run is listed whose reports may be gone.

## What counts

The first plan was a single state: collected means whole. A replaced run is never whole, though. With over 5,000 plans it would
have blocked `run` until each of its hosts was written off. So a fetch leaves one of three notes:

| Note | Needs | Allows |
|---|---|---|
| Copied | The plans so far | The latest run may be replaced, however many plans it has |
| Collected | The run is over, all three collectors answered, and the directory was read back | The store may drop it for room. Its reports stay. |
| Whole | No host owes a report, and the directory was read back | It expires after four more |

A run is over if a later one has begun, or a host has reported its last segment. That is no proof that nothing more will come, which
is why only the third note lets a report go. A write-off turns the second into the third, so no run has to stay for ever.

## The notes of 0.4.0

They may be false, as in S6. Ignoring them would have listed as not collected a run that the old collectors had already erased.
Believing them would have erased reports that 0.4.0 kept. So they count for the listing and the store, as they did, and never for the
collectors. The price is the disk space of the last few runs before the upgrade, until each is fetched once more.
