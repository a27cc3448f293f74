# Z1804: Lesser faults of `send` and `receive`

Status: fixed
Found by: the [check of live video](../checks/live.md), by a model that had not written it.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| With `coding.sign = "layer"`, `receive` told of 62% loss in its first segment, and after each long gap, on a network that lost nothing | Packets counted only once a layer had proved true | Those before are counted too, for at most a window of segments | `Playing.WithSignedLayersKeepsTheSameTimesAndOutlivesAStrayDatagram` |
| `--stats video.ts` added lines of JSON to the video | Any file was taken | A file that holds something else is refused | `test_bad_input_is_named_with_its_cure` |
| After pictures paused for 2.2 s, the sound of the pause played over the next pictures, in place of theirs | The GOP ended with its last picture, but kept all its sound | That sound is left out, as in any gap | `Cutting.LeavesOutTheSoundOfAPauseInThePictures` |
| A picture every 2 s gave an output whose timestamps rose by 11 µs a picture | A lone picture had no length | It lasts as long as the one before, or else a segment | `Cutting.APictureThatStandsAloneLastsASegment` |
