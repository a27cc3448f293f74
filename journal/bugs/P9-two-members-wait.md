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

A second model checked this, and found no gap. The proof needs R to lose all its memory, its disk to be
rewound without a trace, D to be alive while it seems dead, and no bound on S's pause. The promises allow all four. It covers
cures within the store, so the table also has two that use the towers.

Each cure that was worked out gives one of the three up.

| Cure | What it gives up |
|---|---|
| S and R remove D from etcd once it is silent, or R promises S to confirm nothing without it | If D returns just as S fails, D and R cannot commit. Two pauses in a row, which cost nothing today, could stop the store for all of the second. |
| That promise as a lease | Safety would rest on S's clock, and a machine may be frozen with its clock. |
| S vouches that nothing was committed without it | S cannot know. Its clock may have stood still with it, and D and R need no word from it. |
| Every plan must reach S, or one more ledger | Then S's pause stops D and R, which are any two. |
| Ask the towers what they have aired | A tower that is out of reach may hold the plan. So it needs both towers in place of D, and trusts their disks, which may be rewound too. |
| Commit only segments more than `plan_ahead` beyond the present, which nobody can have proposed yet | Safety would rest on a tower's clock, and the segments up to there would still get no plan. |
| Trust R's disk, or a command that vouches for it | A rewound disk looks like any other, to an operator too. |

The proof does not cover a restart in which something of R's memory lasts. Two cures would narrow the bug in that way. Neither
helps when R's machine reboots, so the bug would stay open, and neither was built.

| Cure | Covers | What it takes |
|---|---|---|
| R says farewell to S alone, with all that it has confirmed | An orderly stop | A second kind of bootstrap, by two members, and a way back for D from a generation that it never left |
| etcd's files lie in shared memory, and R resumes as the same voter | A crash of the process | Up to 2 GB of memory that outlives a killed node, and state outside the data directory, which a wipe or restore would miss |

A third look at these two built neither. It found by reasoning, not by trial:

- The farewell must go to one member alone. If both got it, S could bootstrap with R, and D later with a rewound R, and each would commit. A crash
  cannot choose, so R would have to name its heir beforehand and tell it of each record before confirming that. The kernel delivers what a killed process had
  written, so this would cover the case's kill too. It is the most promising cure. But it ends the rule that all three sign
  a generation, on which every other recovery rests, and D would need a way to learn that its etcd is void.
- Resuming the same voter is safe only if etcd has written each vote and entry to its files before it answers. We run it with `--unsafe-no-fsync`,
  for which etcd promises nothing of the kind. A voter that forgot one could help to commit a second plan.

[Committing the plans' digests with the run](../decisions/plans-without-etcd.md) would leave no second plan to fear. But the two histories also hold for the key that stops a run, so that was not built either.

Today's wait costs air time and never a plan. Any of these cures could cost a plan if it had a flaw, and there was no time to put one through the storm tests.

So `run` now says that the store needs all three, after it names those that are out of reach. Starting the missing node
anywhere, even on an empty directory, ends the wait.

### An attempt

[This patch](../patches/two-member-rebuild.patch) lets two members rebuild from their own ledgers once the third has been silent for 1 s. So it trusts R's disk.
Case P9 then had 3 segments off air. But the test named below failed: the two committed a rival, and it replaced the confirmed plan when D returned.
That is the proof's second history, so the patch was not kept.

## Cost

None.

## Test

`tests/cases`, case P9, which is expected to fail.
`StoreTest.ARewoundMemberAndALaggingOneCannotOutvoteTheLastCopyOfAPlan` shows why the two must wait.
