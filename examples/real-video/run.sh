#!/bin/bash
# Encodes a video as three renditions, broadcasts them, and writes what a good seat and a bad seat
# played, from the bytes that their phones decoded. It needs ffmpeg.
more_usage="[VIDEO]"
# shellcheck source=examples/setup.sh
source "$(dirname "$0")/../setup.sh"

type -P ffmpeg >/dev/null || { echo "This example needs ffmpeg." >&2 && exit 2; }
[[ ! -e $out ]] || { echo "$out exists already." >&2 && exit 2; }
mkdir -p "$out"

input=(-f lavfi -i mandelbrot=size=1280x720:rate=25)
if [[ $# -gt 0 ]]; then input=(-i "$1"); fi

# Writes $1.mp4 at the size $2 and the bitrate $3, with a key frame every second. One thread
# gives the same bytes each time.
encode() {
  ffmpeg -nostdin -loglevel error "${input[@]}" -t "${CLIP_SECONDS:-10}" -an \
    -vf "fps=25,scale=$2:force_original_aspect_ratio=decrease,pad=$2:-1:-1,format=yuv420p" \
    -c:v libx264 -preset veryfast -b:v "$3" -maxrate "$3" -bufsize "$3" -g 25 -sc_threshold 0 \
    -threads 1 "file:$out/$1.mp4"
}
encode low 320:180 300k
encode middle 640:360 900k
encode high 1280:720 2400k

layercast import "$out"/{low,middle,high}.mp4 --out "$out"
# A promise broken by bad luck (status 1) still leaves something to watch.
layercast simulate "$out/scenario.toml" --out "$out/run" || (($? == 1))
layercast watch "$out/run" --phone 0 --out "$out/good-seat.mp4"
layercast watch "$out/run" --phone 999 --out "$out/bad-seat.mp4"
