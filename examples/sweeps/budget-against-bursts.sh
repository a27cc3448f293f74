#!/bin/bash
# How the smallest budget grows as the same loss comes in longer fades.
# shellcheck source=examples/setup.sh
source "$(dirname "$0")/../setup.sh"

layercast sweep "$examples/long-fades.toml" --out "$out" \
  --vary 'group.*.burst_ms=0:140:20' --vary 'group.*.loss=0.05,0.1,0.2' "$@"
