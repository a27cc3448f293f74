#!/bin/bash
# usage: examples/live.sh [SECONDS] | mpv -
# Broadcasts a test picture in three renditions on this machine alone, and receives it.
set -euo pipefail
here=$(dirname "$0")
layercast=${LAYERCAST:-$(command -v layercast || echo "$here/../build/layercast")}
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2>/dev/null || true; rm -rf "$work"' EXIT

mkfifo "$work"/{low,middle,high}
"$layercast" send "$here/live.toml" --in "$work/low" --in "$work/middle" --in "$work/high" \
  --to 'udp://239.255.76.67:5004?ttl=0' --interface lo --session "$work/session" &
until [[ -e $work/session ]]; do
  kill -0 $!
  sleep 0.1
done

each=(-t "${1:-86400}" -c:v libx264 -preset veryfast -tune zerolatency -sc_threshold 0
  -force_key_frames 'expr:gte(t,n_forced*1)' -pes_payload_size 0 -f mpegts)
ffmpeg -nostdin -y -v error -re -f lavfi -i 'testsrc2=960x540:rate=25[out0];sine=beep_factor=2[out1]' \
  "${each[@]}" -s 320x180 -maxrate 220k -bufsize 55k -c:a aac -b:a 64k "$work/low" \
  "${each[@]}" -s 640x360 -maxrate 700k -bufsize 175k -an "$work/middle" \
  "${each[@]}" -maxrate 1650k -bufsize 410k -an "$work/high" &
"$layercast" receive "$work/session" --interface lo --timeout 5
