# Z600: Under drift, a further layer that only just fits is not sent

Status: fixed
Found by: the test of [S342](S342-drift-leaves-plans-to-luck.md), when LTE's default payloads fell by 4 bytes.

- Shows: the base needs 534 of 600 slots, and the second layer has 60 source packets. The base gets all 600, for 300 kbit/s. With one source
  packet less in the base, the second layer is sent, for 652. The promise holds either way.
- With true fading it needs no drift. The case now has a base that needs 140 of 159 slots, and a second layer of 18 packets.
- Cause: the base's share lies within the margin of a sample, so the luck of one table or one certificate decides. Once the layer seems not to
  fit, the spread is shortened, and then it really does not.
- Tried: a closer look at the plan that was found. That came too late, since its spread was already the shorter one.
- Fix: with the longest spread, the tables are eased by up to the margin. The first plan that then carries 5% more gets a thorough certificate.
- Test: case Z600.
