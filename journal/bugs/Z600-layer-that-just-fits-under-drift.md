# Z600: Under drift, a further layer that only just fits is not sent

Status: open
Found by: the test of [S342](S342-drift-leaves-plans-to-luck.md), when LTE's default payloads fell by 4 bytes.

- Shows: the base needs 534 of 600 slots, and the second layer has 60 source packets. The base gets all 600, for 300 kbit/s. With one source
  packet less in the base, the second layer is sent, for 652. The promise holds either way.
- Cause, by reading: the base may have only 540 slots, which lies within the margin of a sampled certificate. If that one sample fails, the
  tables are corrected upwards, and the layer no longer seems to fit.
- Fix (not built): try the smallest budget's own certified packets for the promised layers, with the rest for the others.
- Test: case Z600.
