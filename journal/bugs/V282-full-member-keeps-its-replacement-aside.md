# V282: A member with a full disk keeps its sound replacement standing aside

Status: fixed
Found by: an independent tester, who is a model.

## How it showed

A member restarted on a full disk, and was replaced elsewhere while it still ran. The replacement never joined.

## Cause

Since [V185](V185-full-member-keeps-the-store-down.md) the full one stays up, and by the rule of [S462](S462-two-members-of-one-name.md) it kept the name, being heard first.

## Fix

While its ledger cannot be opened and the other two vote, a member lays no claim to its name, and has them dial it again after each try.
It also stops correcting the registries. Without that, one run of three still failed.

## Cost

Four handshakes a second meanwhile.

## Test

`PeerLinks.TellWhichProcessTheyHearUnderEachName`, and the case V282.

[V354](V354-member-without-etcd-keeps-its-name.md) has the member whose etcd cannot start.
