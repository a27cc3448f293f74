#!/bin/bash
# Cuts a video into three layers, broadcasts it, and rebuilds what a good seat and a bad seat
# would each have played, from the bytes that their phones decoded. It needs ffmpeg.
#
# Layer 1 is the picture at a quarter of its width. Each higher layer doubles the width, and holds
# only the difference from the enlarged picture below, so it is useless without the layers under it.
more_usage="[VIDEO]"
# shellcheck source=examples/setup.sh
source "$(dirname "$0")/../setup.sh"

readonly fps=25 seconds=${CLIP_SECONDS:-10}
readonly sizes=(none 320x180 640x360 1280x720) rates=(none 300k 900k 2400k)

ffmpeg() { command ffmpeg -nostdin -loglevel error "$@"; }

# The filters that add the first $1 inputs up to one picture, [sum$1].
sum_of_layers() {
  echo -n "[0]null[sum1]"
  for ((upper = 2; upper <= $1; upper++)); do
    echo -n ";[sum$((upper - 1))]scale=${sizes[upper]}[below$upper]"
    echo -n ";[below$upper][$((upper - 1))]blend=all_mode=grainmerge[sum$upper]"
  done
}

# The user's video, or else a zoom into the Mandelbrot set, at one size and frame rate.
make_clip() {
  local input=(-f lavfi -i "mandelbrot=size=${sizes[3]}:rate=$fps")
  if [[ $# -gt 0 ]]; then input=(-i "$1"); fi
  local box=${sizes[3]/x/:}
  ffmpeg "${input[@]}" -t "$seconds" -an -c:v libx264 -preset ultrafast -crf 12 \
    -vf "fps=$fps,scale=$box:force_original_aspect_ratio=decrease,pad=$box:-1:-1,format=yuv420p" \
    "$out/clip.mp4"
}

# Encodes each layer, and cuts it into one file a second, each of which starts with a key frame.
cut_into_layers() {
  local layer filters below=()
  for layer in 1 2 3; do
    filters="[$((layer - 1))]scale=${sizes[layer]}"
    if ((layer > 1)); then
      filters+="[wanted];$(sum_of_layers $((layer - 1)));[sum$((layer - 1))]scale=${sizes[layer]}"
      filters+="[below];[wanted][below]blend=all_mode=grainextract"
    fi
    ffmpeg "${below[@]}" -i "$out/clip.mp4" -filter_complex "$filters" -c:v libx264 \
      -preset veryfast -b:v "${rates[layer]}" -maxrate "${rates[layer]}" -bufsize 200k \
      -bf 0 -g "$fps" -sc_threshold 0 "$out/layers/L$layer.mp4"
    ffmpeg -i "$out/layers/L$layer.mp4" -c copy -bsf:v h264_mp4toannexb \
      -f segment -segment_time 1 "${out//%/%%}/layers/seg%d-L$layer.h264"
    below+=(-i "$out/layers/L$layer.mp4")
  done
}

# Writes $1.mp4 from what phone $2 decoded. A second with no layer at all is black.
play() {
  local seat=$1 phone=$2 segment file dump inputs layers reached=()
  for ((segment = 0; segment < segments; segment++)); do
    dump=$out/$seat/$segment
    mkdir -p "$dump"
    layercast explain "$out/run" --phone "$phone" --segment "$segment" --dump "$dump" \
      >"$dump/explain.txt"
    inputs=() layers=0
    while file=$dump/layer$((layers + 1)).bin && [[ -f $file ]]; do
      layers=$((layers + 1))
      cmp "$file" "$out/layers/seg$segment-L$layers.h264"
      inputs+=(-f h264 -framerate "$fps" -i "$file")
    done
    reached+=("$layers")
    if ((layers == 0)); then inputs=(-f lavfi -i "color=black:rate=$fps:duration=1") layers=1; fi
    ffmpeg "${inputs[@]}" -filter_complex "$(sum_of_layers $layers);[sum$layers]scale=${sizes[3]}" \
      -c:v libx264 -preset veryfast -crf 16 -bf 0 "$dump/played.h264"
    cat "$dump/played.h264" >>"$out/$seat/played.h264"
  done
  ffmpeg -framerate "$fps" -i "$out/$seat/played.h264" -c copy "$out/$seat.mp4"
  echo "$out/$seat.mp4: phone $phone, whose layers second by second were ${reached[*]}"
}

type -P ffmpeg >/dev/null || { echo "This example needs ffmpeg." >&2 && exit 2; }
[[ ! -e $out ]] || { echo "$out exists already." >&2 && exit 2; }
# Before a colon, ffmpeg would take a bare name for a protocol.
if [[ $out != /* && $out == *:* ]]; then out=./$out; fi
mkdir -p "$out/layers"
make_clip "$@"
cut_into_layers
segments=$(find "$out/layers" -name 'seg*-L1.h264' | wc -l)
cp "$examples/real-video/stadium.toml" "$out"
# A promise broken by bad luck (status 1) still leaves something to watch.
layercast simulate "$out/stadium.toml" --out "$out/run" || (($? == 1))

# The phones in order of the layers that they got, summed over the run.
layercast export "$out/run" |
  awk -F, 'NR > 1 { sum[$2] += $4 } END { for (phone in sum) print sum[phone], phone }' |
  sort -k1,1n -k2,2nr | cut -d' ' -f2 >"$out/phones-worst-first.txt"
echo
play good-seat "$(tail -n 1 "$out/phones-worst-first.txt")"
play bad-seat "$(head -n 1 "$out/phones-worst-first.txt")"
ffmpeg -i "$out/good-seat.mp4" -i "$out/bad-seat.mp4" -filter_complex hstack -preset veryfast \
  "$out/side-by-side.mp4"
echo "$out/side-by-side.mp4: the good seat on the left, the bad one on the right"
