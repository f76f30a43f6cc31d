#!/usr/bin/env bash
# Runs one step of the scale test on one host. See docs/scale-test.md.
set -euo pipefail

readonly usage='usage: standin.sh plan PLAN_DIRECTORY HOST_COUNT BLOCK_COUNT BLOCK_SIZE SIGNER_ADDRESS...
       standin.sh STEP PLAN_DIRECTORY WORK_DIRECTORY HOST_INDEX [ARGUMENT...]

steps: init ADDRESS NODES_PER_HOST [FLEET_FLAG...] | up | publish | status | census NAME [--verify] | down
       load NAME START_UNIX_TIME TOTAL_RATE SECONDS [RATE_FACTOR [FAULT_SECOND]]
       recovery NAME START_UNIX_TIME TOTAL_RATE NODE_CORES --trigger=NAME,... [--down=SHARE]

environment: LIVE_BLOCK_SIZE for plan'
# The warm-up creates the returning clients. It is one interval of the timeline.
readonly warm_up_seconds=10
# Bridges run in data centers: the reference link without its uplink limit.
readonly bridge_link=rtt=80ms,jitter=10ms,loss=0.05%
# Nodes yield to the load generator, whose scheduling lag counts as latency.
readonly node_niceness=10

format_time() { TZ=UTC printf '%(%Y-%m-%dT%H:%M:%SZ)T' "$1"; }

load_plan() {
  read -r host_count block_count block_size start_time live_block_size <"$plan_directory/parameters"
  network_flags=(--network "$plan_directory/network.json")
  ledger_flags=("${network_flags[@]}" --blocks "$block_count" --block-size "$block_size" --start-time "$start_time"
    --live-block-size "${live_block_size:-200kB}" --hash-cache "$plan_directory.hashes")
}

run_plan() {
  local signer_flags=() address network
  for address in "${@:4}"; do signer_flags+=(--signer-url "http://$address"); done
  nuvola network init --dir "$plan_directory" "${signer_flags[@]}"
  network=$(jq ".block_count_hint = $2" "$plan_directory/network.json")
  echo "$network" >"$plan_directory/network.json"
  echo "$1 $2 $3 $(format_time -1) ${LIVE_BLOCK_SIZE:-}" >"$plan_directory/parameters"
  load_plan
  nuvola-lab host split "${ledger_flags[@]}" --ranges "$host_count" >"$plan_directory/ranges"
}

# Creates the result directory of a step, and sends the step's messages there.
open_results() {
  result_directory=$work_directory/results/$1
  mkdir -p "$result_directory"
  exec 2>>"$result_directory/log"
}

start_monitor() {
  nuvola-lab host monitor "${fleet_flags[@]}" >"$result_directory/samples.jsonl" &
  background_pids+=($!)
}

stop_background() {
  if ((${#background_pids[@]} > 0)); then
    kill "${background_pids[@]}" || true
    wait "${background_pids[@]}" || true
    background_pids=()
  fi
}

# Starts a signer or bridge. Its data directory is in the fleet's, so that
# "fleet down" stops it.
start_service() {
  nohup nuvola-lab "$1" "${ledger_flags[@]}" --data-dir "$work_directory/fleet/data/$2" "${@:3}" \
    >"$work_directory/fleet/logs/$2.log" 2>&1 &
}

run_init() {
  open_results init
  nuvola-lab fleet init "${fleet_flags[@]}" "${network_flags[@]}" --listen-ip "$1" --nodes "$2" \
    --seed "$((host_index + 1))" --link reference "${@:3}" >"$result_directory/identities"
}

run_up() {
  open_results up
  nice -n "$node_niceness" nuvola-lab fleet up "${fleet_flags[@]}"
  local index
  for ((index = host_index; ; index += host_count)); do
    [[ -d $plan_directory/signer-$index ]] || break
    cp -Rp "$plan_directory/signer-$index" "$work_directory/fleet/data/"
    chmod -R go= "$work_directory/fleet/data/signer-$index"
    start_service signer "signer-$index"
  done
}

run_publish() {
  open_results publish
  start_monitor
  if ((host_index == 0)); then start_service bridge bridge-0 --link "$bridge_link" --range "$block_count-"; fi
  start_service bridge bridge-1 --link "$bridge_link" --range "$(sed -n "$((host_index + 1))p" "$plan_directory/ranges")"
  wait $!
  echo "published in $SECONDS s" | tee "$result_directory/duration"
}

run_status() {
  echo "$(nuvola-lab fleet status "${fleet_flags[@]}" | grep -c '^node-.* running') nodes;" \
    "$(grep -lE '^(panic|fatal error):' "$work_directory"/fleet/logs/* | wc -l) crashes;" \
    "$(tail -n 1 "$work_directory/fleet/logs/bridge-1.log")"
}

run_census() {
  open_results "$1"
  nice -n "$node_niceness" nuvola-lab host census "${fleet_flags[@]}" "${ledger_flags[@]}" "${@:2}" >"$result_directory/census.json"
}

# Each host draws its own trace: a sum of Poisson processes is a Poisson process.
run_load() {
  local name=$1 start=$2 rate=$3 seconds=$4 factor=${5:-1} fault_offset=0 fault_pid=
  local trace=$work_directory/$name.trace.jsonl history=$work_directory/$name.history.jsonl
  open_results "$name"
  start_monitor
  nice -n "$node_niceness" nuvola-lab host churn "${fleet_flags[@]}" &
  background_pids+=($!)
  if (($# > 5)); then
    fault_offset=$((warm_up_seconds + $6))
    # The census precedes repair, so it finds the fewest live copies.
    nuvola-lab host silence "${fleet_flags[@]}" --at "$(format_time $((start + fault_offset)))" && run_census "$name" &
    fault_pid=$!
  fi
  local time_flags=(--start-at "$(format_time "$start")" --fault-at "${fault_offset}s")
  nuvola-lab trace --seed "$((start * host_count + host_index))" --blocks "$block_count" --rate "$((rate * 1000 / host_count))e-3" \
    --warm-up "${warm_up_seconds}s" --duration "${seconds}s" --burst-factor "$factor" --burst-duration "${seconds}s" >"$trace"
  nuvola-lab replay "${ledger_flags[@]}" "${time_flags[@]}" --link reference --trace "$trace" --history "$history" >"$result_directory/replay"
  stop_background
  if [[ $fault_pid ]]; then wait "$fault_pid"; fi
  nuvola-lab host reduce "${time_flags[@]}" "$history" >"$result_directory/latencies.json"
  tail -n 1 "$result_directory/replay"
  nuvola-lab check "${ledger_flags[@]}" --json "$history" >"$result_directory/check.json"
}

# A host without nodes has 0 node cores, and only adds load.
run_recovery() {
  local name=$1 start=$2 rate=$3 node_core_count=$4 plan_flags=("${@:5}")
  local trace=$work_directory/$name.trace.jsonl history=$work_directory/$name.history.jsonl
  open_results "$name"
  mkdir -p "$work_directory/fleet"
  nuvola-lab trace --seed "$((start * host_count + host_index))" --blocks "$block_count" --rate "$((rate * 1000 / host_count))e-3" \
    --warm-up "${warm_up_seconds}s" "${plan_flags[@]}" >"$trace"
  taskset --cpu-list "$node_core_count-$(($(nproc) - 1))" nuvola-lab replay "${ledger_flags[@]}" --start-at "$(format_time "$start")" \
    --link reference --control "$work_directory/fleet/replay-0" --trace "$trace" --history "$history" >"$result_directory/replay" &
  background_pids+=($!)
  nuvola-lab host inject "${fleet_flags[@]}" "${plan_flags[@]}" --start-at "$(format_time "$start")" --node-cores "$node_core_count" \
    >"$result_directory/nodes.timeline.json"
  wait "${background_pids[@]}"
  background_pids=()
  nuvola-lab host timeline "$history" >"$result_directory/clients.timeline.json"
  tail -n 1 "$result_directory/replay"
}

run_down() { nuvola-lab fleet down "${fleet_flags[@]}"; }

step=${1:-} plan_directory=${2:-} background_pids=()
plan_directory=${plan_directory%/}
case $step:$# in
plan:[6-9] | plan:??) run_plan "${@:3}" ;;
init:[6-9] | init:?? | up:4 | publish:4 | status:4 | census:[56] | load:[89] | load:10 | recovery:9 | recovery:10 | down:4)
  work_directory=$3 host_index=$4
  fleet_flags=(--dir "$work_directory/fleet")
  load_plan
  trap 'code=$?; stop_background; ((code == 0)) || echo "$step failed: $(tail -n 1 "${result_directory:-}/log")"' EXIT
  "run_$step" "${@:5}"
  ;;
*)
  echo "$usage" >&2
  exit 2
  ;;
esac
