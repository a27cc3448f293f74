#!/bin/bash
# Layered coding beside simulcast and one stream for everyone, as the budget grows.
# shellcheck source=examples/setup.sh
source "$(dirname "$0")/../setup.sh"

layercast sweep "$examples/kestrel-arena.toml" --out "$out" --compare \
  --vary budget=1000:4000:500 "$@"
