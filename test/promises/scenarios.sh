#!/bin/bash
# Runs the scenarios whose promises must hold, sized for 4 cores, and prints each one's last line.
#
#     scenarios.sh NUVOLA_LAB OUTPUT_DIRECTORY [NAME...]
set -u
lab=$1 output_directory=$2
shift 2
# A node keeps a slot only while its table has 64 nodes, also with 30% of them down.
size="--nodes 96 --blocks 600 --rate 60"
declare -A arguments=(
	[byzantine]="$size"
	[chaos]="$size"
	[tip]="$size --rate 20 --duration 60s"
	[finality]="$size --rate 30"
	[flash]="--nodes 96 --rate 20 --flash-rate 36"
	[chosen-ids]="--rate 60"
)
mkdir -p "$output_directory"
names=("$@")
[ $# -gt 0 ] || names=(byzantine flash tip chaos finality chosen-ids)
status=0
for name in "${names[@]}"; do
	# shellcheck disable=SC2086 # The arguments are a word list.
	timeout 30m "$lab" scenario "$name" ${arguments[$name]} --dir "$output_directory/$name" >"$output_directory/$name.txt" 2>&1 || status=1
	tail -n 1 "$output_directory/$name.txt"
done
exit $status
