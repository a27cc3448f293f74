# Supervisors record the faults

The operator logged a fault when it sent the order, and called it seen through if the link still seemed open. So drills that never
happened were `kept` (T302, T303, T512), and a run fetched without its log knew nothing of its faults (M521).

A supervisor now makes one record when a fault strikes, and another once it has held for its time or to the last block. It sends both
to the operator and to the collectors. `RunLog::add` takes them from either, in any order. A fault with no record was not tried.

| Option | Outcome |
|---|---|
| Answers to the operator alone | Rejected. They die with it. |
| Records with the collectors alone | Rejected. A drill may strike the collectors, and the live page would lag. |
| Hand each supervisor its whole schedule | Rejected. Ctrl-C is promised to end the faults to come. |

A supervisor has no run time. Each order carries it, and so does a message 6 s earlier, so a late order is recorded at its true time.

Records wait in memory. If a supervisor dies before the operator or a collector has one, its fault counts as not tried, or not seen through.
