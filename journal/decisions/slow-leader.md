# Replacing a slow leader

## The problem

[C15](../bugs/C15-stalling-member.md) failed now and then, for no known reason. So I logged every request of the towers, to
etcd and to the ledgers. The case then passed four times in a row, but the log showed what it stood on. While the stalling
member followed, a tower timed out once, turned to another, and was as quick as ever. While it led, it kept the lead for all
12 s, and each request to etcd or the ledgers took one or two stalls. So the case passed only because 20 ms awake
were enough for a step. With 0.2 to 1 ms awake, as a busy machine would leave it, the towers went through all three members
without an answer for seconds.

I had guessed that the members' own checks of their ledgers were in the way, since they share a thread with the
confirmations. The log did not bear that out here, though it did [on a distant store](../bugs/J124-confirmations-wait.md).

## Options

| Option | What decided |
|---|---|
| A shorter election timeout | Any heartbeat resets it. A leader that stalls for less still leads. Not built. |
| The slow member hands over, with etcd's `MoveLeader` | The request goes to the leader, so it waits just as a commit does. Not built. |
| Remove the slow member | That is a write through the leader too. Not built. |
| Decide plans among the ledgers, with no leader | A second consensus protocol, of our own. Not built. |
| **A follower stands for election** | Chosen. It sends its own etcd `MsgTimeoutNow`, as a leader does to hand over. |

That message belongs to etcd's protocol between peers, and not to its API. Members of neighbouring versions must understand
each other, so it is unlikely to change, and a test sends it to the real etcd. Raft is safe whenever an election begins.

A follower that stalls finds every leader slow, so both followers must agree. On a distant store they always do, so the
candidate also times a request to the other follower, and allows four of those on top of 100 ms. Only the first of the two
stands, since the reads of both end at the same moment, when the leader wakes, and they would split the vote.

## Measurements

Case J120 with six rhythms side by side, on four cores of a busy machine. Stalls were 30 to 700 ms, and the time awake 0.1 to
3 ms. Segments are 100 ms, and `plan_ahead` was cut to 10, which hardly covers an ordinary election.

| | Runs that lost segments | The most, of 240 |
|---|---|---|
| Before | 4 of 6 | 22 |
| Elections after two slow reads of four, and towers that leave a slow member | 3 of 12 | 30 |
| Elections after one read without an answer too, and a small question before a large write | 4 of 18 | 7 |

The second row showed two more faults. Two reads that each waited up to a second, and a pause before the election, took up to
3 s. And a write may take as long as it would at 100 kbit/s, so the 12 plans that had become due waited over a second for
the stalling member. The last row does not tell the two cures apart.

## Lossy links

A tester found that with 10 to 18% of packets lost between the nodes, the followers call 4 to 21 elections in 38 s. A read that
waits for a retransmission looks like a slow leader, and the one request to the other follower is mostly lucky.

So the candidate now sends 16. Their mean alone still left 2 to 5 elections a run at 18%. It also gives up if any one of them is held up,
and with the quicker retransmissions of [B103](../bugs/B103-lossy-store-links.md) that left none. On a distant store a true
election comes 15 round trips later.
