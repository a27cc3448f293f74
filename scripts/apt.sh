# shellcheck shell=bash

has_apt() { command -v apt-get >/dev/null && command -v dpkg-query >/dev/null; }

apt_get_as_root() {
  local sudo=()
  ((EUID == 0)) || sudo=(sudo)
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 "$@"
}

# usage: entries_for PURPOSE...
# Prints those lines of packaging/packages.txt, without the purpose.
entries_for() {
  local purpose entry
  while read -r purpose entry; do
    if [[ -n $entry && " $* " == *" $purpose "* ]]; then echo "$entry"; fi
  done <"$(dirname "${BASH_SOURCE[0]}")/../packaging/packages.txt"
}

packages_for() { entries_for "$@" | sed 's/#.*//' | xargs -n 1; }
