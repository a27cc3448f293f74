# Z2001: In chunks, a steady stream within its room could lose its last picture

Status: fixed
Found by: the [check of the early start](../checks/early-start.md), by a model that had not written it.

## How it showed

With chunks of 100 ms and a plan for 35% loss in bursts of 100 ms, `send` warned that bytes came late, and reported `keeps_promises` as false. A higher rendition would have been left out.
These are from the [second check](../checks/early-start-again.md), of 250 pictures each:

| Stream, with 128 kbit/s of sound | Of the room | With 4a7bba9e | Now |
|---|---|---|---|
| x264 at 1,650 kbit/s, `layer_kbps = [2200]`, `packet_bytes = 1300`, `budget = 640` | Up to 89% | 249 | 250 |
| The same at 1,950 kbit/s | 104% in its first segment | 240 | 248, all lost in that one |
| x264 at 280 kbit/s, `layer_kbps = [500]`, `packet_bytes = 100`, `budget = 1900` | Up to 88% | 242 | 250 |
| The same in packets of 500 bytes, with pictures up to 80 ms late | Up to 88% | 249 | 250 |

## Cause

`LayerSupply` let early packets keep the pace of the whole room, but for the checksum's 20 packets. So a tenth was left after the last chunk. But a picture is whole only when the next
begins. At 900 ms, three pictures of 25 are still to come, with their sound and the clip's description of about 20 bytes for each unit. That is 14% of a full room.

## Fix

By the last chunk, early packets take only the room of what was filmed 100 ms before it (`kEncoderLagMs`), and they go evenly until then. With ten chunks, a fifth is left.

| Considered | Why not |
|---|---|
| A reserve at the end alone | A layer with much FEC would still run at the full pace until it met the reserve, and a lag there costs the same room. |
| Every packet 100 ms later | The first chunk would have none, which shortens every block. |
| Sending the description ahead | It is a sixth of the shortfall. |

None of those was built.

## Cost

The checksum's packets already held a fifth of a layer of up to 100 packets, and larger ones seldom have enough FEC to reach the limit. Kestrel Arena needs 885 slots and the long fades 982, as before.
The harsh link takes 2,926 kbit/s through `send` and `receive`, as before, and 58 of 6,000 segments were missed, where 60 are allowed.

Short segments pay. With 200 ms in chunks of 100, nothing starts early any more: at the one chunk, three pictures of five are still to come.
An encoder that stalls still [costs pictures](Z2400-stall-loses-the-lowest-rendition.md).

## Test

`Filming.ASteadyClipThatAllButFillsItsRoomMayLagByTwoPictures`, which fails without the reserve.
