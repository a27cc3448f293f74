# What every example script starts with. Its first argument names a new directory for the results.
# shellcheck shell=bash disable=SC2034
set -euo pipefail

if [[ $# -lt 1 || $1 == -* ]]; then
  echo "usage: $0 OUT ${more_usage:-[OPTIONS OF LAYERCAST]}" >&2
  exit 2
fi
out=$1
shift
examples=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)

# The program that LAYERCAST names, or else the one built in this checkout, or the installed one.
if [[ -z ${LAYERCAST:-} && -x $examples/../build/layercast ]]; then
  LAYERCAST=$examples/../build/layercast
fi
layercast() { command "${LAYERCAST:-layercast}" "$@"; }
