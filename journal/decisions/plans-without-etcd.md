# Committing plans without etcd

## The problem

Three bugs cost air time because only etcd can say which plan a segment has. In [P9](../bugs/P9-two-members-wait.md) two members run, and etcd has no quorum.
In [K7](../bugs/K7-tied-ledgers.md) its ruling is lost. In [O62](../bugs/O62-lossy-store-without-the-options.md) its sockets are too slow.

The proofs of P9 and K7 assume a store that chooses between plans. But plans follow from the settings. So the operator could plan every segment, and
commit the digests with the run. Any two ledgers could then take a plan that matches, with no etcd, and a digest would settle a tie.

All that follows comes from reading the code. Nothing was built or measured.

## What digests would give

One plan for each segment, whatever disks return, if etcd is also offered only plans that match. That part is sound, and it alone would settle K7's tie for new runs.

## What they would break

A commit through etcd does two more things, and a digest does neither.

1. **It bars a run that was stopped or replaced.** P9's two histories hold with the next run's key in place of the plan. D and R commit that key while S stands still.
   R is rewound, and D is cut off. S and R have the old run's digests, so they commit its plans for a tower that missed the news, to the run's end.
2. **It shows the plan to every later read.** A fetch counts and reads plans in etcd, and a generation opens on the rule that its sources held all that was confirmed.
   A plan that only ledgers took is missing from both until a member offers it. That need never happen: after its first pass, `LedgerSync` takes equal counts for equal records.
   A ledger that took one plan directly, and missed one that etcd has, has equal counts. So a run could be noted as collected, and then erased, without a plan that it aired.

The second can be mended, by reading plans from a majority of ledgers and comparing keys in every pass. We found no mend for the first.

They would also cost:

- Planning the whole run before air time, which reads and hashes all its video. `run` accepts a million segments, and planning that takes a tower up to a whole core.
- The towers' choice. The schedules that strike a tower or the store run a rival tower, because equal proposals would hide a broken commit. Its plans could never win, so they would need another way to test promise 2.

## The choice

| Cure | Covers | Against |
|---|---|---|
| Digests, and ledgers that take plans directly | All three | A stopped run can go on committing. As it stands, a fetch can lose a plan. |
| Digests for ties alone | K7 | Every run pays both costs, for a state that takes damage to a ledger and the loss of another. |
| Towers commit far beyond `plan_ahead` | P9 and O62, up to that horizon | It is a larger `plan_ahead`, which a scenario can set today. The proof that a [host is lost](lost-hosts.md) counts on a silent tower running out of plans after `plan_ahead`. |
| A named heir, as in P9's file | P9, unless the machine reboots | It ends the rule that all three sign a generation. A flaw would cost a plan. |
| A tower settles a tie under a new key | K7, while a tower holds the plan | That tower airs the plan already. |
| **Wait, as today** | None | It costs air time. |

We keep the wait. O62 has since got a cure of its own, and the files of P9 and K7 each tell of an attempt that was built. They cost no plan and no true verdict, and the one cure that covers them all gives up a promise that holds today.
