# Beside NORM, on the same fades

`bench/run wire` sends 1 Mbit/s in real time over loopback. One sender feeds 20 receivers, each through its own seeded fades, and
every row meets the same 20. A segment is due 2 s after its first byte. *Whole* input has all its bytes then, and *live* input gets
them over the first second. Layercast runs at its smallest budget for 99%. NORM 1.5.9 has the least parity that reached 99% in a
simulation of a million segments.

This is one run of 150 segments, with all six rows of a link side by side on three cores, a few commits after 1b4b6cdd. Rates are in kbit/s with UDP and IPv4.
Of 3,000 outcomes, 99% would miss 30, give or take 11.

| Input | Sender | Harsh: 30% in 100 ms | Missed | Mild: 10% in 20 ms | Missed |
|---|---|---|---|---|---|
| Whole | Layercast | 2,715 | 21 | 1,385 | 23 |
| Whole | Layercast, signing each layer | 2,594 | 26 | 1,314 | 27 |
| Whole | NORM in two sessions | 2,631 | 23 | 1,327 | 19 |
| Live | Layercast | 3,962 | 33 | 1,468 | 33 |
| Live | Layercast in [chunks](../decisions/early-start.md) of 100 ms | 2,926 | 29 | 1,397 | 20 |
| Live | NORM | 3,909 | 40 | 1,410 | 32 |

- NORM signs nothing. It gets 125,000 random bytes for each segment. Layercast gets H.264 at 930 kbit/s, and pads it to the same size.
- NORM is timed from outside. Layercast's time is the sum of `wait_ms` and `decoded_ms`, since `receive` holds its output back for the player after a gap.
- Two sessions take a custom program. NORM could also start early, with a stream object and smaller blocks, and that was not tried.
- `packet_bytes` divides the segment evenly. At 1,371 in place of 1,360, padding made the harsh link's first row 2,757.
