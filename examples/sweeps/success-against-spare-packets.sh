#!/bin/bash
# Success against spare packets for three sparse binary codes, beside a published simulation of
# each. The published figures are by Andrea Tassi and his co-authors, from
# github.com/andreatassi/SparseRLNC (Apache-2.0).
# shellcheck source=examples/setup.sh
source "$(dirname "$0")/../setup.sh"

while read -r source density sent published; do
  echo "$source source packets at density $density. Published for $sent sent: $published"
  layercast sweep "$examples/sweeps/sparse-binary.toml" --out "$out/k$source" --simulate \
    --set "name=$source source packets, GF(2), density $density" \
    --set "video.layer_packets=$source" --set "coding.density=$density" \
    --vary "coding.packets=$source:$((sent + 10)):5" "$@"
  echo
done <<TABLE
10 0.3 25 99.518%
20 0.3 35 99.878%
50 0.1 65 87.728%
TABLE
