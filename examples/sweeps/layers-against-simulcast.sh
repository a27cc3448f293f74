#!/bin/bash
# Layered coding beside simulcast and one stream for everyone, as the bad seats get worse.
# shellcheck source=examples/setup.sh
source "$(dirname "$0")/../setup.sh"

layercast sweep "$examples/kestrel-arena.toml" --out "$out" --compare \
  --vary group.concourse.loss=0.2:0.55:0.05 "$@"
