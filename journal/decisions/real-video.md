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
- **Other codecs' segments are Matroska.** One container serves them all and keeps the frames' times. It costs 683 to 692 bytes
  for 25 frames: 1.8% at 300 kbit/s, and 0.2% at 2,400. Raw streams would need a rule for each codec. FFmpeg 5 drops a picture's
  rotation in Matroska, so an upright phone's video is cut into MP4.
- **Cuts are made by frame number,** from ffprobe's list of packets. Cutting by time moves on to the next key frame in silence,
  which would give segments of unequal length and false bitrates.
- **`watch` encodes again,** because a phone's segments differ in size, and may in codec. It first resampled all to the first
  segment's frame rate, which drops frames where the rate varies. Now each frame keeps its time within its segment.
- **A cut may be off by the frame before it.** The first rule allowed the mean frame, and so refused a variable frame rate even
  with key frames forced each second. One limit of 0.5% on drift replaced a special case for 29.97 frames a second.

On two cores of a busy machine, one run each:

| Work | Time | Memory |
|---|---|---|
| `import` of 90 minutes in three renditions, 2.4 GB, made by repeating 10 s | 13.7 s | 111 MB |
| `watch` of 10 s at 720p | 6.0 s | 154 MB |

## Renditions

Most users have no scalable encoder, and the trials above say that layers are not cheap. The planner could already plan streams
apart, for the row `simulcast` of `--compare`. Renditions use that, and add phones and verdicts that agree with it.

- **A promise rests on the target rendition alone.** A higher one also meets the target, so this is a bound. Counting on it would
  need a proof of the joint odds. What the bound costs was not measured. It costs most where the worst seats want the
  top rendition, since the plan then still sends the lower targets.
- **Predictions count every rendition from the target up** ([S201](../bugs/S201-renditions-predicted-alone.md)). Under independent
  loss the failures multiply. Under fades, the safest rendition's exact failure is scaled by the share of its failing paths on
  which the others fail too.
- **A rendition that is nobody's target must earn its slots** ([S200](../bugs/S200-unwanted-renditions-sent.md)). They are added one
  by one from the top. Trying every subset would double the work with each such rendition, and was not built.
- **A phone goes down from the top.** It skips a rendition of which it heard too few packets, so it usually solves one system.
  Going up would solve all, and would leave a late phone a lower picture. That way was not built.
- **`[player]` is refused.** An outcome names only the highest rendition, so nothing says whether the one being held came through.
- **`--compare` keeps 0 as the default overhead,** since one clip is no ground for another. It says that this flatters layers, and
  from which overhead they lose.

### Predicted and simulated

The examples with `video.renditions = true`, 1,000 phones and 60 segments, each at its smallest budget:

| Example | Slots | Mean kbit/s, predicted | Simulated | Last group on target, predicted | Simulated |
|---|---|---|---|---|---|
| kestrel-arena | 1,619 | 3,434 | 3,430 | 99.72% | 99.76% |
| full-match | 1,026 | 1,744 | 1,742 | 99.73% | 99.76% |
| long-fades | 1,088 | 3,980 | 3,981 | 99.50% | 99.51% |
| lte-modes | 691 | 2,725 | 2,710 | 99.83% | 99.78% |
| same-average | 929 | 3,743 | 3,750 | 99.51% | 99.43% |
| tight-cell | 1,251 | 2,940 | 2,975 | 99.90% | 99.96% |

The planner's audit passed 35 drawn scenarios with renditions. Another 22 were stopped after 45 s on a busy machine, and tell
nothing. A real `run` of examples/real-video agreed with `simulate` in all 10,000 outcomes.

### Where the answer turns

| Scenario | Slots with free layers | With renditions | Layers lose from an overhead of |
|---|---|---|---|
| kestrel-arena | 965 | 1,619 | 69% |
| The same crowd, with a football match's sizes | 2,426 | 4,439 | 83% |
| examples/real-video | 516 | 562 | 9% |

With four targets, layers win even at the 39% of the trials. With two targets far apart, the low rendition is only 13% of the high
one, and sending it twice costs less than any scalable encoder that we tried.

## The rules in detail, as of 0.6.0

### What import writes

| In `--out` | Holds |
|---|---|
| `files/` | One file for each segment and layer. Nothing is encoded again, and sound is left out. |
| `sizes.csv` | Their bytes, for planning with `video.sizes` where the files are not at hand. |
| `scenario.toml` | A made-up crowd: phones 0 to 899 in good seats, and 900 to 999 in bad ones. Its budget is a tenth above the smallest. |

| Input | Becomes | Each file is |
|---|---|---|
| One AV1 stream | Its spatial layers, up to 4 | The layer's OBUs, with a temporal delimiter for every frame |
| One file of another codec | One layer | Matroska, or MP4 if the picture is turned. About 700 bytes of container count in each size, or 3,000 with x265's headers. |
| Several files, equally long | [Renditions](../../docs/model.md#renditions), by rising bitrate. They may differ in codec and frame rate. | The same |

### Key frames

Every segment must begin with a key frame of a closed GOP, so that it plays after a lost one. More
key frames do no harm. Segments last 1,000 ms unless you give `--segment-ms`, and the last may be short. A cut may be
off by a frame, also at a variable frame rate. Cuts may drift by 0.5%, so 30 frames at 29.97 a second pass for a second.
Renditions must have their cuts at the same times, and no file's times may jump back.

Other files are refused, with an `ffmpeg` command for each that needs mending, and with a `--segment-ms` if one fits all.
A file that was trimmed without encoding keeps its hidden frames, from the key frame before its start.

## Details that the manual leaves out

- `import` decodes each segment alone, and demands the file's own pictures. A transport stream is refused if its continuity counter shows that video was lost.
  Joined pieces may each count anew, and lost sound does not matter.
- For AV1 that is turned, or has wide pixels or an uneven rate, `files/presentation.json` keeps that for `watch`. If it has one layer, `explain --dump` gives it as `layer1.bin`.
- `watch` takes the size of the largest picture, and does not apply `[player]`. Of renditions, `explain --dump` writes only the highest.
- A simulated phone tries the highest rendition first. If it verifies that one too late, it has none.
