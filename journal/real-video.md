# Real video

## The problem

`video.files` took real bytes, but users had to cut them. Our one example made its own layers, as H.264 streams of the
difference from the enlarged picture below. No player knows that format, so it said little about a real broadcast.

## Which encoders give layers

A prototype split an 8 s synthetic 720p clip by its headers. Each prefix of the layers, and a mix that switches every second,
then went through ffmpeg 5.1 and 9.0. These are the prototype's results, and not those of `import`.

| Encoder | Layers | What must be read | Result |
|---|---|---|---|
| libaom, through its C API | 3 spatial | The OBU header's `spatial_id`, and the size | All 200 frames play, and switching is bit-exact |
| libvpx, through its C API | 3 spatial | The superframe index | The same with the decoder `libvpx-vp9`. The default one emits every layer and logs errors |
| x265 | 2 temporal | The NAL's temporal id | The base has 104 frames and 72% of the bytes |
| x264 | B-frames that can be dropped | `nal_ref_idc` | The base has 104 frames and 70% of the bytes |
| OpenH264 | 3 spatial | NAL types 14 and 20 | It splits, but ffmpeg plays only the base |
| SVT-AV1 1.4, and VP9 with `-ts-parameters` | Temporal | Their headers carry no ids | One layer is seen |

MP4 and WebM kept both spatial streams exactly. No packaged program was found that encodes spatial layers of AV1 or VP9.

At equal PSNR, layering cost about 39% more bitrate with VP9 and over 48% with AV1. That is one clip, with untuned real-time
settings.

## Choices

- **Only AV1's layers are read.** Its headers name the layer, and ffmpeg's default decoder plays every prefix. VP9 tells a
  layer only by its place in a superframe, whose index would have to be rebuilt. A temporal base keeps 70% of the bytes, so it
  spares a bad seat little.
- **FFmpeg's programs, and not its libraries.** Its public headers give no layer ids, so we need a parser either way. Linking
  would make every user install it for two commands. GStreamer's parsers give the ids, but declare their API unstable.
- **Each layer repeats the temporal delimiters.** The first idea was an index with every unit's order and length. But layers
  come in rising order within a temporal unit, so 2 bytes for each frame and layer are enough, and the base plays as it is.
- **Other codecs' segments are Matroska.** One container serves them all and keeps the frames' times. Raw streams would be
  smaller, by an amount that was not measured, and need a rule for each codec.
- **Cuts are made by frame number,** from ffprobe's list of packets. Cutting by time moves on to the next key frame in silence,
  which would give segments of unequal length and false bitrates.
- **`watch` encodes again,** because a phone's segments differ in size, and may in codec.

## Renditions

Most users have no scalable encoder, and the trials above say that layers are not cheap. The planner could already plan streams
apart, for the row `simulcast` of `--compare`. Renditions use that, and add phones and verdicts that agree with it.

- **A promise rests on the target rendition alone.** A higher one also meets the target, so this is a bound. Counting on it would
  need the joint odds of several renditions. What the bound costs was not measured. It costs most where the worst seats want the
  top rendition, since the plan then still sends the lower targets.
- **A phone goes down from the top.** It skips a rendition of which it heard too few packets, so it usually solves one system.
  Going up would solve all, and would leave a late phone a lower picture. That way was not built.
- **`[player]` is refused.** An outcome names only the highest rendition, so nothing says whether the one being held came through.
- **`--compare` keeps 0 as the default overhead,** since one clip is no ground for another. It says that this flatters layers, and
  from which overhead they lose.
