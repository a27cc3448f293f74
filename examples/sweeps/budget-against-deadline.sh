#!/bin/bash
# Latency against air time: a longer deadline lets a segment's packets spread over more fades.
# shellcheck source=examples/setup.sh
source "$(dirname "$0")/../setup.sh"

layercast sweep "$examples/kestrel-arena.toml" --out "$out" \
  --vary 'deadline_ms=100,250,500,1000,1500,2000,3000,4000' "$@"
