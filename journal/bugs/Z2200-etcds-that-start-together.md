# Z2200: Three etcds that start together lose two seconds

Status: fixed
Found by: CI at 4a7bba9e, in case [B100](B100-crash-during-a-long-rebuild.md).

## How it showed

The case could not tell: its three members, with a day's plans each, took over 8 s to serve again. That machine was slower. The 30 tests around it took 4 to 32 s longer than here.

We timed the outage in 25 runs, five at a time on two cores each, while compilers used the other cores:

| Step | Seconds |
|---|---|
| The kill | 0.01 to 0.15 |
| The harness plants the plans: 60 MB, written twice and synced | 0.9 to 1.2, of which 0.55 are CPU |
| The members start and serve, in 23 runs | 2.6 to 3.9 |
| The same, in the other two | 5.8 and 6.0 |

In one traced start of 2.8 s, reading the ledgers took 0.7 s, starting etcd and its election 0.5, and the first turn of the fill 0.6.

## Cause

We first took the long ones for a lost request, since a member's patience is 3 s. A log of every request showed none.

A new etcd opens its ports, and then asks each other member whether it is new. It answers nobody meanwhile. A closed port refuses at once, but one that is open and silent costs 1 s.
The members knew that, and started 50 ms apart. In a traced start of 5.1 s, the first was slow, and the second had opened its port 5 ms before the first asked. Each of the three then waited for both others.
That was 3 of 52 starts beside a run on air, and none of 111 with no run. It can strike every first start and every rebuild.

## Fix

A member tells the others when its etcd has made its log, which comes just after those questions. Each waits for those before it, unless they are gone, and for at most 1 s each.

| Option | Outcome |
|---|---|
| A flag for etcd's wait | Release 3.4 has none |
| 250 ms apart | Not built. It slows every start, and a slow enough disk still defeats it. |
| **In order** | With each of etcd's `fdatasync` calls slowed by 100 ms, six alternating starts took 4.5 to 5.4 s before, and 2.8 to 4.1 s after |

The harness had two faults of its own:

- It planted within the 8 s. It now builds the three files while the members run, and adds their live records after the kill, in 0.04 s. The limits, the ledgers and the crashes are as before.
  The case's other premise, that the outage begins within 8 s, now needs 0.8 to 1.4 s, where it needed 0.5 to 0.8.
- Its `kill` returned once a process had no command line. The kernel closes files later, so 1 time in 24 a dead member still held its ledger's lock. The same could keep a port from any node that a case restarts. It now waits for every thread.

With all this the outage took 2.8 to 4.3 s in 23 runs, where it had taken up to 6.9.

## Cost

Up to 0.1 s of a start that had no collision. In 40 alternating starts on one core, the medians were 1.67 and 1.74 s.

Two of our comparisons were worthless at first. Only the new program used the slowed etcd, since the old one found another beside it.

## Test

`Recovery.MembersStartEtcdInOrderAndNobodyWaitsForOneThatIsGone`, and case B100. No test forces the collision.
