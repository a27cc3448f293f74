# V354: A member whose etcd cannot start keeps its replacement standing aside

Status: open
Found by: a model's test of 1033be44, after a reading of the fix of [V282](V282-full-member-keeps-its-replacement-aside.md).

## How it shows

A member's etcd exits at each start. The member is replaced at another address while it still runs. After 20 s, `status` still shows the old one.
The other two serve meanwhile, and the replacement joins once the old one is ended.

## Cause

A member yields its name only while its ledger cannot be opened.

## Why it is open

By reading, yielding after failed starts too is not safe. A ledger can be tried without the name. etcd cannot: it must enrol under it, which removes the replacement's learner,
and be found at its address. So a member that had yielded could not find out that it is sound again. No fix was built.

## Test

Case V354, which is expected to fail.
