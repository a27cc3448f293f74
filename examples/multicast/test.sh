#!/bin/bash
# usage: test.sh SENDER RECEIVER
# Sends a file on loopback while a stranger sends another to the same group and port.
set -euo pipefail
send=$1 receive=$2
scenario=$(dirname "$(readlink -f "$0")")/room.toml

# Where the machine allows it, the test has a network of its own, with nothing but loopback.
own_network=(unshare --net)
((EUID == 0)) || own_network+=(--map-root-user)
if [[ ! -v OWN_NETWORK ]] && "${own_network[@]}" ip link set lo up 2>/dev/null; then
  OWN_NETWORK=1 exec "${own_network[@]}" sh -c 'ip link set lo up && exec bash "$@"' sh "$0" "$@"
fi

work=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2>/dev/null || true; rm -rf "$work"' EXIT
cd "$work"

for name in stranger sender; do
  head -c 333333 /dev/urandom >"$name.bin"
  "$send" "$scenario" "$name.bin" "$name.session" --rounds 30 --wait 0.5 &
  until [[ -f $name.session ]]; do kill -0 $! && sleep 0.05 || exit; done
done

echo "A receiver that loses a fifth of the packets has the file."
"$receive" sender.session lossy.bin --loss 0.2 | tee lossy.log
cmp sender.bin lossy.bin
grep -qE ' [1-9][0-9]* lost.* [1-9][0-9]* rejected' lossy.log

echo "So has one that joins in the middle."
"$receive" sender.session late.bin --loss 0.2 --seed 2
cmp sender.bin late.bin

echo "One that loses too many writes nothing."
"$send" "$scenario" sender.bin once.session --wait 0.5 &
until [[ -f once.session ]]; do kill -0 $! && sleep 0.05 || exit; done
status=0
"$receive" once.session none.bin --loss 0.7 --timeout 1 || status=$?
[[ $status == 1 && -z $(compgen -G 'none.bin*') ]]

echo "A file that is overwritten while it is sent is not mixed with the new one."
cp sender.bin changing.bin
"$send" "$scenario" changing.bin changing.session --wait 1 2>changing.log &
until [[ -f changing.session ]]; do kill -0 $! && sleep 0.05 || exit; done
dd if=stranger.bin of=changing.bin conv=notrunc status=none
"$receive" changing.session mixed.bin --timeout 2 || true
[[ ! -e mixed.bin ]] || cmp sender.bin mixed.bin
wait $! || grep -q 'has changed' changing.log
