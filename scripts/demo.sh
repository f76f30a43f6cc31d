#!/bin/sh
# Starts a small mesh in a temporary directory, prints a verified block and stops.
# Usage: scripts/demo.sh NUVOLA_EXECUTABLE
set -eu

nuvola=${1:?usage: scripts/demo.sh NUVOLA_EXECUTABLE}
directory=$(mktemp -d)

clean_up() {
	if [ -f "$directory/devnet.json" ]; then
		"$nuvola" devnet down --dir "$directory"
	fi
	rm -rf "$directory"
}
trap clean_up EXIT
trap 'exit 1' INT TERM HUP

run_nuvola() {
	printf '\n$ nuvola %s\n' "$*" >&2
	"$nuvola" "$@"
}

export NUVOLA_NETWORK="$directory/network.json"
run_nuvola devnet up --dir "$directory" --nodes 20 --blocks 300 --block-size 1kB --detach
run_nuvola locate 200
run_nuvola get block 200
