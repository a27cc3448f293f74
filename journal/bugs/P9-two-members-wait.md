# P9: With one member dead, a restart of another stops all commits

Status: open
Found by: an independent tester of the promises, who is a model.

## How it showed

One member was dead for 22 s, and another restarted on its own sound disk. Fourteen segments were off air, though two of
three members ran.

## Cause

A restarted member can join two voters, or rebuild with all three. It cannot rebuild with one.

## Fix

No cure keeps all three of these: any two running members commit, a disk may come back rewound, and safety rests on no
clock. Call the dead member D, the restarted one R and the survivor S, and take two histories.

1. D is down. R restarts. The cure has S and R go on.
2. The same until just before R's restart. Then S stands still. D comes back, having only been cut off. D and R commit a plan, as any two must, and it airs. D is cut off again, R restarts on a disk from before that plan, and S wakes.

S and R have the same memories and disks in both. So they go on in the second too, without the plan, and its segment can
get another. D still has it, so this is not the loss of every copy.

Each cure that was worked out gives one of the three up. None was built.

| Cure | What it gives up |
|---|---|
| S and R remove D from etcd once it is silent, or R promises S to confirm nothing without it | If D returns just as S fails, D and R cannot commit. Two pauses in a row, which cost nothing today, could stop the store for all of the second. |
| That promise as a lease | Safety would rest on S's clock, and a machine may be frozen with its clock. |
| Trust R's disk, or a command that vouches for it | A rewound disk looks like any other, to an operator too. |

So `run` now says that the store needs all three, after it names those that are out of reach. Starting the missing node
anywhere, even on an empty directory, ends the wait.

## Cost

None.

## Test

`tests/bugs`, case P9, which is expected to fail.
`StoreTest.ARewoundMemberAndALaggingOneCannotOutvoteTheLastCopyOfAPlan` shows why the two must wait.
