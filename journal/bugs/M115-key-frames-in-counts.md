# M115: In counts, key frames shorten the outages between them

Status: fixed
Found by: an independent tester of the files that users bring, who is a model.

## How it showed

Each second had a key frame of 60 packets, and 29 frames of about 3. Outages of 400 ms were replayed as 326 ms at most, and the plan
took 127 slots for 135. Polls of 1 s and 2 s without a column of times gave 240 ms and 126 slots.

## Cause

A row lost its share of its own time, as if its packets came evenly. Without a clock, each row lasts `interval_ms`.

## Fix

Lost packets last as long as they would at the sender's slow pace, up to the whole row. That is the pace of the quiet rows nearby,
and half of it where the counts keep varying. Loss that most rows have hits key frames too, and is not stretched. Even counts read as before.

The quiet rows' pace alone is not enough: the tester's rows all have a key frame, and differ by only 3%.

## Cost

The smallest budgets for 100 packets a segment, from 300 s of 30 frames a second with 18 outages. Rows last 1 s.

| Key frames | Loss | The true walk | Before | Now |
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

Two rows that share an outage of 900 ms look like two rows that each kept little but their key frame. A cap on the pair would be
cheaper, but too small for that second walk, so it was not built.

## What no reader can tell

In these files the plan can still be too small for the first walk. Each is byte for byte the honest log of the second, which must
keep its reading. So `docs/traces.md` states what a log needs.

| File | One walk | The other, which we read |
|---|---|---|
| Every row sends 199, and one loses 40 | A packet each 10 ms and a key frame of 100: 400 ms | A packet each 5.03 ms: 201 ms |
| 100 rows of 100, 50 of 200 and 100 of 100, with `interval_ms = 1200`. One loses 40 of 200. | Polls of 1 s, 2 s and 1 s: 400 ms | Polls of 1.2 s, and a rate that doubles for a minute: 240 ms |

Nor do counts bound a key frame that every row has. Half of the row is an assumption.

## Test

`tests/cases`, case M115, and `SlowPace` in `tests/core/scenario/tables/slow_pace_test.cpp`. The case first used the file of 199 above,
and now has counts that show the key frames or the varying frames.
