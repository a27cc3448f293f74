# Z2000: In chunks, `send` lost video that was well within its room

Status: fixed
Found by: the [check of the early start](../checks/early-start.md), by a model that had not written it.

## How it showed

Steady streams of 250 pictures on loopback, with `layer_kbps = [500]`, packets of 500 bytes and chunks of 100 ms:

| Sound, in kbit/s | Of the room | Plan | Pictures before | After |
|---|---|---|---|---|
| 128 | 85% | For 35% loss | 0 | 250 |
| 128 | 85% | For 20% loss | 245 | 250 |
| 48 | 79% | For 20% loss, with `deadline_ms = 100` | 230 | 250 |

## Cause

Only pictures went ahead, but the early packets go at the pace of the whole room, which counts the sound. Zeros took the sound's share, and the sound itself
had to fit in what was left at the end. With much FEC or a short deadline, that is only a tenth of the room, or 20 packets.

## Fix

Each track has its own bytes ahead. Sound fills what the pictures leave of a chunk, so a wrong guess at it takes only the place of zeros. Each piece names its track, for three to five bytes more.
[Z2001](Z2001-no-slack-after-the-last-chunk.md) was what remained.

## Test

`Filming.SoundGoesAheadTooSoASteadyClipWithinItsRoomLosesNothing`. With only pictures ahead, it loses all three renditions.
