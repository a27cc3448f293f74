#!/bin/bash
# What sparser repair packets save a phone, and where they start to cost slots. The budget is
# large enough for the sparsest code, so that every point decodes the same layers.
# shellcheck source=examples/setup.sh
source "$(dirname "$0")/../setup.sh"

layercast sweep "$examples/tight-cell.toml" --out "$out" --simulate --phones 400 \
  --set budget=1500 --set coding.scheme=systematic \
  --vary coding.density=0.05,0.1,0.15,0.2,0.3,0.4,0.6,1 "$@"
