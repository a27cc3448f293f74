# T301: After a member has moved, another's restart leaves a store that cannot spare the third

Status: fixed
Found by: an independent tester, a model.

## How it showed

A member moved, and later another restarted. All were ready. When the third was killed nothing committed, and 400 of 880 outcomes were `off_air`.

## Cause

An etcd trusts a moved member by that member's key, and takes its keys once. A member that joined while it heard only one peer lacked the other's.

## Fix

Each member passes on the certificates of its peers, and the hearer checks them against the cluster's authority. A generation's founders
have heard all, and a joiner has heard one that votes, so every etcd starts with both keys.

Two designs lost. Keys on disk do nothing for an empty disk. [Starting etcd over](../patches/restart-etcd-for-a-key.patch) when the key turns up
passed the first script, but leaves a time in which the store cannot spare a member.

## Cost

About 1.3 kB more in each change of a member's state.

## Test

`PeerLinks.PassOnTheKeyOfAMemberThatIsNotHeard` and `PeerLinks.TakeNoKeyButThatOfOneOfTheClustersMembers`.
Case T301 of `tests/cases` moves each role, restarts another node and kills a third.
