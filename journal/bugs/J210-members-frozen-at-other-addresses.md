# J210: A tower and two members that freeze with a host confirm its late decodes

Status: fixed
Found by: an independent tester of the verdict, who is a model.

## How it showed

As [B228](B228-members-on-a-frozen-machine.md), but each node had its own address, as virtual machines on one hypervisor do. Three segments that were 2 s late counted as on time, and the run was `kept`.

## Cause

While their network is away, they see what they would if the operator, the other tower and the third member had died. When the leap showed, the host took back only its last second or two.

## Fix

Until the network returns no rule can tell, but after that the evidence exists. A node that leaps works out its *lapse*, the run times in which it may have been behind, and tells it in every answer.
A tower or a member was right when a peer that is now ahead last agreed with it. So peers that are long dead lengthen nothing.

A node that has leapt, and had last agreed with a peer within that peer's lapse, takes on the lapse's start. That works whichever peer showed the leap, passes down the tree, and covers members that
leap before their tower. The host then marks what it sealed in that time as frozen, unless the decodes had more to spare than the leap.

The first form counted only prompt answers as agreement. By reading, a way that had lastingly slowed would then have taken back everything since. A slow answer now counts unless it could hide the leap.

| Option, none of which was built | Why not |
|---|---|
| Demand the other tower or all three members | The loss of the operator and of one machine with a tower and a member would leave every decode in doubt. Three frozen members would still pass. |
| A leap takes back all since the host last heard the operator or both towers | If those are long dead, a brief freeze of the host alone would make it absent for all that time |

The lapse must reach the host. [J320](J320-lapse-never-told.md) is what remains.

## Cost

One more field in the answers of a node that has leapt, and 24 bytes a segment on each host.

A host that freezes with a tower is `paused` from that tower's last sound agreement, which may be a second before the freeze. What it then played unconfirmed, as in C38 and B228, is `paused` too.
If the first peer to show a tower its leap had been out of touch for long, its lapse covers all that time.

## Test

`tests/cases`, case J210. The tests `Leaps.*` and `SealLog.TakesBackOnceWhatALagCouldHaveMadeLate`.
