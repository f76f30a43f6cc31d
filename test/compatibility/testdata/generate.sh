#!/usr/bin/env bash
# Usage: generate.sh NUVOLA_EXECUTABLE OUTPUT_ARCHIVE
#
# Archives what a release stores for a synthetic ledger. The ledger is longer
# than a node's recent hashes, so that its first blocks need a stored tile.
# version1.tar.zst is the output for commit 6ec52d7, and must never change.
set -euo pipefail
nuvola=$1
output_archive=$(realpath "$2")
directory=$(mktemp -d)
trap '"$nuvola" devnet down --dir "$directory"; rm -r "$directory"' EXIT

"$nuvola" devnet up --dir "$directory" --nodes 8 --cap 100MB --detach \
	--blocks 8704 --block-size 900 --live-block-size 5kB --block-interval 2s --finality-depth 8
export NUVOLA_NETWORK=$directory/network.json
until "$nuvola" get header 8712 >/dev/null 2>&1; do sleep 1; done
rpc_url=$(jq -r .rpc_url "$directory/devnet.json")
for number in $(seq 16); do
	curl -fsS -o /dev/null --json "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_getHeaderByNumber\",\"params\":[\"0x$number\"]}" "$rpc_url"
done
kill "$(jq '.processes[] | select(.role == "bridge").pid' "$directory/devnet.json")"
sleep 2
last_block=$(($("$nuvola" get header latest | jq -r .number)))
kept_blocks=$(seq 0 15; seq 250 260; seq 8690 "$last_block")
kept_records=$(for number in $kept_blocks; do "$nuvola" locate "$number" --json | jq -r '.content_id | ltrimstr("0x")'; done)
"$nuvola" devnet down --dir "$directory"

# For a small archive, node-0 keeps a sample of its blocks, whose IDs end in 00,
# and all tiles. node-1 keeps only its key.
cd "$directory/data"
for record in node-0/records/*; do
	[[ $kept_records == *"${record##*/}"* || $record != *00 ]] || rm "$record"
done
rm node-1/records/* node-1/*.metadata
jq -cs "{blocks: ., record_count: $(find node-0/records -type f | wc -l)}" <<<"$kept_blocks" >inventory.json
tar -c --owner 0 --group 0 inventory.json node-0 node-1 signer-0 bridge-0 rpc-0 -C .. network.json | zstd -19 >"$output_archive"
