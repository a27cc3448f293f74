# Q411: with signed layers, `--timeout` quit while packets poured in

Status: fixed

Found by: an independent tester, a model.

**How it showed.** Half of all packets were lost for 8 s, and `receive --timeout 5` ended.

**Cause.** Only a verified packet was a sign of life, and here that takes a whole layer.

**Fix.** In this mode, where nobody else sends, each packet that the decoder does not reject is one.
The packets of segments that nothing vouched for are reported once a later segment is verified.

**Cost.** In this mode, another session on the same address can pass for a sign of life. Its segments are never played.

**Test.** `Playing.WithSignedLayersAPacketShowsLifeThoughNoLayerIsWhole`.
