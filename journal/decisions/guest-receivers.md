# Guest receivers: how a host plays other hosts' phones

## The problem

[Stand-ins](stand-ins.md) decide who plays whom. A host must then play its guests within these limits:

- Its own phones fare as before. A host with a process for each phone keeps them, and a guest's crash or delay costs it none.
- An order counts for the segments that are open, or the limit of two segments out cannot hold.
- A decode after the real deadline never counts, and no guest is confirmed by a reading of the clock that is older than its decode.
- A run without stand-ins has no further process or memory.

Guests therefore have receivers of their own, one for each of the host's cores. They run the same `Player` as any phone.

## How guests give way

| Option | Judgement |
|---|---|
| Guests in the host's own receivers | A guest's crash would be its neighbours' too, and a process for each phone would no longer be one. |
| The lanes, as first planned | Every home would need a lane even with one wave, and so a system call for each cohort. A lane has one receiver in up to 31 on a core, so a guest in it gives way to that one alone. And a guest that books a lane can hold a home up. |
| The lowest priority | Needs no code. But a busy neighbour then leaves guests 1.5% of a core while the speed probe promises them half. Homes that are many already run near that priority. |
| The same priority as the homes | Works while the room is right. When it is wrong, or guests catch up on two segments, a host that is over half full misses its own phones. |
| **Guests look when the homes are due** | Built. |

Only the last was built, so the others are judged on paper. Each receiver already writes in its table, before every cohort, that it is at work. A guest receiver maps those tables
read-only and counts. The first plays while one core is free, and the last while all are, and [they change places](../bugs/Z1602-the-last-guest-receiver-starves.md). So no more processes are awake than there are cores, and the homes' code has not changed.
Nothing that a guest does can reach a home, but for the one cohort that it has begun when they wake.

A home that has said nothing for an eighth of a block's time stands still, and is not counted. One that crawls is counted, and keeps one guest receiver waiting.

To see it work, one of two hosts with 55,000 phones each was killed. The other's receivers were kept to one core, of which the dealer knew nothing, so it took more guests than it could play: 17,211.
Over ten segments of Kestrel Arena it played all 550,000 outcomes of its own, and 117,801 of the guests' 172,110. None of either was late. That is one run.
**What the waiting gains by itself was not measured.** In the one run of a build without it, the dealer happened to give half that room, and all fitted.

Homes go first even with a later segment. The plan let a guest of an earlier one pass them. That only matters while guests catch up, and it would spend the homes' backlog on segments that are allowed to be lost.

## The list

The plan had a bounded list of stretches in each frame of the ring, and a mark for released ones. Instead the ring has one row of *phone numbers* for each unsealed segment:

- There is one bound, the tables' columns, and no second on stretches. Receivers need no search.
- A frame may be reused before its segment is sealed, and a row may not. The frames' layout stays as the checker knows it.
- **A release counts from the next block that opens.** Guests only get time that is left over, so those that linger harm nobody at home.

The bound is a phone in 5 µs on each core, or all the phones of other hosts. It needs no timing, so the memory is there before the run is on air. That is 12 bytes for each guest and row.

A list grows while it is played, so "I have finished segment 7" may be about an older list. A guest receiver therefore writes the list's edition in the same word.
For the same reason an order reopens the host's record of until when a segment was decoded. Without that, a reading from before the order would confirm the guests.

## On real programs

Each is one run of `bench/stand-in-trial --hosts 3` on three cores, in which one host is struck at 8.3 s. No phone of another host differed from `simulate`.

| Run | Stood in | Most segments out |
|---|---|---|
| A kill, with a process for each of 1,500 phones and a margin of 100 ms | 3,500 | 0 |
| A pause of 6 s, with 60,000 phones and a deadline of 4 s | 140,000 | 0 |
| A kill, with 40,000 phones and segments of 200 ms | 243,402 | 3, which is 0.6 s. The verdict was `incomplete`. |

## A slow home

| Question | First plan | Built | Why |
|---|---|---|---|
| When it leaves the places that others have | From the next opening | From the next cohort | It would play the open segments up to their deadlines. The last cohort of each is a late try, which no stand-in may mend. |
| Which places it lists as unplayed | Those with no result, while it carries fewer than all | All that it never began, whenever the run has stand-ins | A host may be slow before it knows, or be taken for lost. Its unbegun phones would then undo timely decodes. |
| How it knows | No result | A mark in the table, set before the cohort's clock starts | A receiver that is stuck in a cohort has no result either, and that try is spent. |

We first kept the old places for a segment with under a frame left, since no stand-in is sure to finish it. But a home that is still at work that late will seldom finish it either, so the rule went.
One exception stays: a segment whose turn is over. Under a long deadline the home may still have seconds for it, while its stand-ins have sealed it.

## Which guests are reported

A guest has no rules of evidence, so wherever one would apply, its home's outcome stands. What is left out never depends on the radio.

| | In the batch |
|---|---|
| Never begun | No |
| The block lacked slots, or the host or the guest's receiver was away in the turn | No, whatever it decoded |
| Late, beside a proven pause outside the turn | No. A phone at home would be in doubt. |
| Late otherwise, or begun and never finished | A miss |
| Its receiver crashed | Failed, like all of that receiver's list |

A late guest is a miss where its home may have had an excuse. An order usually comes in the middle of a segment, so each stand-in would add one late cohort to each loss.
So no cohort begins in the last 20 ms and two cohorts' time, or the last quarter of the margin if that is less. That also leaves a reading of the clock some time to confirm the batch, on which the host's own phones depend.

## When a host claims its phones

The plan made it able "while its receivers are ready". One killed receiver of thousands would then have moved the whole host. Now they must only have started once.

A host that starts on air skips the segment in progress. With segments over 5 s long, its stand-ins would be released before that segment opened, and nobody would play it. So it claims nothing
until that segment's turn is over. We first waited only for its opening. In a rolling restart of 100 hosts, 17 phones were then out for three segments, since their stand-in restarted too and nobody replaced it.

A guest receiver that is stopped, or does not start, makes the host shed its guests and nothing else. A single crash is over before two timings have seen it, and moves nobody.

A host beats until the run's last deadline, even if it has sealed everything. Otherwise the first to finish would be taken for lost.

## Limits

- Guests give way only to their own host's receivers. Those of another host on the same cores are their equals, which leaves each host its share. [Two runs](../checks/stand-ins-and-verdict.md) showed no harm.
- No outcome steers a move. So guests stay with a stand-in that cannot play them for a reason which its probe does not see, such as one of its own receivers that crawls.
  They are then reported as their home is, even while others have room: [Z1702](../bugs/Z1702-guests-wait-for-a-receiver-that-crawls.md).
