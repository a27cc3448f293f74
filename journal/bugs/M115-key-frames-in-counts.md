# M115: In counts, key frames shorten the outages between them

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Each second had a key frame of 60 packets, and 29 frames of about 3. Outages of 400 ms were replayed as 326 ms at most, and the plan
took 127 slots for 135. Polls of 1 s and 2 s without a column of times gave 240 ms and 126 slots.

## Cause

A row lost its share of its own time, as if its packets came evenly. Without a clock, each row lasts `interval_ms`.

## Fix

Lost packets last as long as they would at the pace of the quiet rows nearby, up to the whole row. Loss that most rows have hits key
frames too, and is not stretched. Even counts read as before.

That leaves files in which every row has a key frame, as the tester's own did. They are now [M119](M119-key-frame-in-every-row.md).

## The design that lost

ac54524 also halved that pace wherever counts vary by over 1%, in case every row has a key frame. It is kept in
[halved-pace.patch](../patches/halved-pace.patch). The smallest budgets for 100 packets a segment, from 300 s of 30 frames a second with 18 outages. Rows last 1 s.

| Key frames | Loss | The true walk | Before | Halved |
|---|---|---|---|---|
| 60 packets each second | Outages of 400 ms | 135 | 127 | 148 |
| 200 each second | The same | 135 | 117 | 139 |
| 300 every 2 s | The same | 135 | 121 | 186 |
| None, but frames that vary | The same | 135 | 136 | 201 |
| 600 every 5 s | The same | 135 | No plan | No plan |
| 60 each second | Outages of 150 ms | 118 | 111 | 122 |
| 60 each second | Outages of 900 ms | 211 | 227 | 2,774 |
| 60 each second | 2%, scattered | 107 | 107 | 113 |
| 60 each second | 10%, scattered | 121 | 130 | 137 |

Half is a guess and no bound, and it cost every varying log half as many slots again, or twelve times as many. Outages that fall at
random also hit key frames, and those already read too long.

## Test

`tests/cases`, case M115, and `SlowPace` in `tests/core/scenario/tables/slow_pace_test.cpp`.
