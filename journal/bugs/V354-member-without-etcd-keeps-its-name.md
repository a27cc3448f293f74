# V354: A member whose etcd cannot start keeps its replacement standing aside

Status: fixed
Found by: a model's test of 1033be44, after a reading of the fix of [V282](V282-full-member-keeps-its-replacement-aside.md).

## How it shows

A member's etcd exits at each start. The member is replaced at another address while it still runs. After 20 s, `status` still shows the old one.
The other two serve meanwhile, and the replacement joins once the old one is ended.

## Cause

A member yields its name only while its ledger cannot be opened.

## Fix

etcd cannot be tried without the name, so a member that yielded for good could not find out that it is sound again. It yields between tries instead.
From its third failed start on, while the other two vote, it yields for 3 s as a member with a full disk does. If the others then hear a replacement, it stands aside. Otherwise it tries again.

At first it stood aside for a millisecond each time, which closed its links: it took the others' word of its own claim for a namesake. `PeerLinks` now leaves that word out.

## Cost

Such a member tries etcd every 3 s instead of twice a second, so it votes up to 3 s later once it is mended. It stops yielding within half a second if another member fails.
A replacement at a great distance was not tried.

## Test

Cases V354 and V354b. V354 was wrong, and no fix could have passed it: it gave the replacement the data directory that the old member held. With a directory of its own it still fails without the fix.

In four trials during a run, the old member was mended just before or after its replacement started. Neither went on ousting the other, and all nodes were ready within a second of the replacement's death.
Each run was `kept`. In two more, another member was killed and restarted while this one yielded, and the next run was `kept`.
