# T201: A restart or goodbye just after a deadline wipes out that segment's radio misses

Status: fixed
Found by: an independent tester, a model.

## How it showed

An event took every packet of one segment. Both hosts restarted 170 ms after its deadline. All 240 misses were `down`, and the run was `kept`. SIGTERM did the same.

## Cause

A batch is sealed 250 ms after its turn. Since [J200](J200-kill-hides-a-miss.md) the host owed the segment at once if a phone was not done, but not for a miss of the radio.
A goodbye dropped the turns that were over and not yet sealed.

## Fix

As a turn ends in which a present phone is below its target or not done, the host writes a draft of the batch into `progress`, with the write and the
sync that mark the segment owed. The successor reports the drafts whose batch its spool lacks. A goodbye waits for the seal: see [KA1](KA1-goodbye-leaves-reports-behind.md).

A draft has a key of its own, and gives way to its batch. After a full, hanging or rewound disk the collectors may hold a batch that the spool lacks,
and two versions under one key would never be reconciled. A draft's decodes need a reading of the clock, like any batch's.

| Option | Why not |
|---|---|
| Owe the segment for any miss | In a crowd nearly every segment has one, so a quarter of all kills would put a whole batch in doubt |
| Seal at once | The 250 ms are for learning that a receiver was frozen, and for the reading of the clock |
| A draft of every segment | It costs every host a second sync in each segment, and to call a segment without a miss `down` hides nothing |

## Cost

One more write and sync for each segment with a miss. A kill in the milliseconds before that write still excuses the segment.
A disk that is too full for the draft leaves the segment `in_doubt`.

## Test

`tests/cases`, cases T201 and T201b. `Collectors.ASuccessorReportsTheDraftsThatGotNoBatch`, and `Drafts`.
