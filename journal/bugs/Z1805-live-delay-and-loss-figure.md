# Z1805: The worst delay with segments of 200 ms, and the figure for loss

Status: fixed
Found by: the [check of live video](../checks/live.md), by a model that had not written it.

## The delay

The aim is at most 100 ms over the plan's 600 ms. At 35% loss, the worst of 7,444 pictures took 710 ms.

The first guess was the encoder's jitter. But the waits in `send --stats` had a period of about five segments. The trial's encoder had the option that `send` itself advised,
`-force_key_frames 'expr:gte(t,n_forced*0.2)'`. In floating point, three times 0.2 is more than 0.6, so that key frame comes a picture late. Of 1,499 GOPs, 243 had six pictures and 243 had four.
Each long one delayed the segments after it by 40 ms, which drains by 4 ms a segment. `send` now advises `t+0.0001`, as `import` did already, and the trial follows it.

Each row is one run of `bench/live_trial.py --seconds 300 --segment-ms 200 --set deadline_ms=200 --set budget=130`, on three cores of a busy machine. All are given.

| Encoder's option | Wait for the air: median, and most | Delay at the worst seat: 99%, and most | Target reached, of 1,499 |
|---|---|---|---|
| The old | 40 and 113 ms | 694 and **735 ms** | 1,497, 1,495, 1,496 |
| The new | 8 and 73 ms | 660 and 690 ms | 1,496, 1,495, 1,491 |
| The new | 3 and 41 ms | 643 and 663 ms | 1,498, 1,494, 1,488 |
| The new | 3 and 57 ms | 642 and 670 ms | 1,498, 1,496, 1,493 |

The worst seat missed 28 in all, where 24 are planned.

This is a measurement and no bound. A receiver adds up to 35 ms, so an encoder, a disk or a core that is late by over 65 ms breaks the aim. So may an encoder whose key frames are uneven.
`test_the_cure_for_key_frames_works` now checks where the advice puts them, and fails with 4a7bba9e.

## The figure for loss

`receive` took each slot that brought no packet for lost. With a budget of 5,000 for 900 kbit/s, the plan left 18% of the slots empty, and a network that lost nothing showed `18% lost`.

No header says how many packets a segment has, so a cure seemed to need bytes on air. But each layer's rows are numbered from 0, and all are sent. `PacketTally` takes the highest number for their count.
Rows that go in order show nothing of a fade at the block's end, so the slots after the last packet are taken to be as full as those before it. Counting only source packets would be exact,
but they fill only a block's first part, and plain coding has none.

That network now shows 0%. In the three runs above, seats with 2%, 15% and 35% loss showed 1.7 to 1.9%, 14.9 to 15.4% and 34.6 to 35.2%.
It is an estimate: a layer of which nothing came is not counted, and a segment that `send` gave up after its early packets shows as mostly lost.

`Playing.CountsAsLostOnlyWhatWasSent` has empty slots, a rendition that is left out, and both kinds of loss.
