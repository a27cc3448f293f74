#!/bin/bash
# What sparser repair packets save a phone, and where they start to cost slots.
# shellcheck source=examples/setup.sh
source "$(dirname "$0")/../setup.sh"

layercast sweep "$examples/tight-cell.toml" --out "$out" --simulate --phones 400 --segments 30 \
  --set coding.scheme=systematic --vary coding.density=0.05,0.1,0.15,0.2,0.3,0.4,0.6,0.8,1 "$@"
