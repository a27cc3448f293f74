# S9: A member throws away plans that only its etcd has, and segments get two

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

One member's syncs hung for 5 s. Then the others came back wiped and rewound, and a rival tower started. Three or four
segments got two plans.

## Cause

A member that had lost its quorum ended its etcd at once, though that held the last copy. Towers never offered a
confirmed plan again.

## Fix

A stranded member first copies its etcd to its ledger, with reads that need no leader. It waits for its disk for as long
as that takes, since no rebuild can go on without that disk anyway. Only an etcd that leaves three requests unanswered
is given up without a copy. (That reason is false of a full disk: see [B21](B21-full-disk-holds-up-rebuild.md).)

Every answer of the store also carries its generation. When that changes, a tower proposes all plans that it holds
again, those that its disk has yet to take too. A tower with nothing to commit asks once a second. This narrows the loss
of every copy but cannot close it, since a rival may be first.

## Cost

A rebuild begins a few requests later, or 9 s later if the stranded etcd hangs. After it each tower repeats up to
`plan_ahead` commits. Not timed.

## Test

`tests/cases`, case S9. `LedgerSyncTest.AStrandedMemberCopiesItsEtcdBeforeItEndsIt` and
`Towers.GiveTheirPlansBackToAStoreThatWasRebuiltWithoutThem`.
