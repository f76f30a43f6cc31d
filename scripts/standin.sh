#!/usr/bin/env bash
# Runs one step of the scale test on one host. See docs/scale-test.md.
set -euo pipefail

readonly usage='usage: standin.sh plan PLAN_DIRECTORY HOST_COUNT BLOCK_COUNT BLOCK_SIZE SIGNER_ADDRESS...
       standin.sh bootstrap PLAN_DIRECTORY IDENTITIES_FILE...
       standin.sh STEP PLAN_DIRECTORY WORK_DIRECTORY HOST_INDEX [ARGUMENT...]

steps: init ADDRESS NODES_PER_HOST [FLEET_FLAG...] | up | publish | settle | status | census NAME [--verify] | down
       load NAME START_UNIX_TIME TOTAL_RATE SECONDS [RATE_FACTOR [FAULT_SECOND]]
       flash NAME START_UNIX_TIME TOTAL_RATE CROWD_RATE BLOCK_NUMBER [TRACE_FLAG...]
       new-blocks NAME SECONDS
       recovery NAME START_UNIX_TIME TOTAL_RATE NODE_CORES --trigger=NAME,... [--down=SHARE]

environment: LIVE_BLOCK_SIZE and LINK (reference, field or field,layout=1) for plan; ENTRY_PORT for init and bootstrap'
# The warm-up creates the returning clients. It is one interval of the timeline.
readonly warm_up_seconds=10
# In the field profile, node-0 is an entry node on the first entry_count hosts, and a seed on
# as many more. An outage silences the first silenced_stable_count of each.
readonly entry_count=8 silenced_stable_count=3 entry_port=${ENTRY_PORT:-8600}
# Nodes yield to the load generator, whose scheduling lag counts as latency.
readonly node_niceness=10

format_time() { TZ=UTC printf '%(%Y-%m-%dT%H:%M:%SZ)T' "$1"; }

is_field() { [[ $link == field* ]]; }

has_stable_node() { is_field && ((host_index < 2 * entry_count)); }

load_plan() {
  read -r host_count block_count block_size start_time live_block_size link <"$plan_directory/parameters"
  client_flags=(--link "$link")
  # Bridges run in data centers, without an uplink limit or an access network.
  bridge_link=rtt=80ms,jitter=10ms,loss=0.05%
  if is_field; then bridge_link=regions=true,jitter=10ms,loss=0.05%,mtu=1280${link#field}; fi
  network_flags=(--network "$plan_directory/network.json")
  ledger_flags=("${network_flags[@]}" --blocks "$block_count" --block-size "$block_size" --start-time "$start_time"
    --live-block-size "$live_block_size" --hash-cache "$plan_directory.hashes")
}

run_plan() {
  local signer_flags=() address network
  for address in "${@:4}"; do signer_flags+=(--signer-url "http://$address"); done
  nuvola network init --dir "$plan_directory" "${signer_flags[@]}"
  network=$(jq ".block_count_hint = $2" "$plan_directory/network.json")
  echo "$network" >"$plan_directory/network.json"
  echo "$1 $2 $3 $(format_time -1) ${LIVE_BLOCK_SIZE:-200kB} ${LINK:-reference}" >"$plan_directory/parameters"
  load_plan
  nuvola-lab host split "${ledger_flags[@]}" --ranges "$host_count" >"$plan_directory/ranges"
}

# The files are in the order of the hosts. The clients' file of the field profile has
# seeds, and bootnodes whose ports no node uses.
run_bootstrap() {
  load_plan
  local quarter=$((($(cat "$@" | wc -l) + 3) / 4))
  cat "$@" | nuvola network add-bootnodes "${network_flags[@]}" --bootnodes $((quarter < 2048 ? quarter : 2048))
  is_field || return 0
  local network jq_flags=(--arg stable "$(head -qn 1 "$@")" --argjson count "$entry_count")
  network=$(jq "${jq_flags[@]}" --arg port "$entry_port" \
    '.entry_urls = [($stable / "\n")[:$count][] | sub(".*@"; "http://") | sub("[0-9]+$"; $port)]' "$plan_directory/network.json")
  echo "$network" >"$plan_directory/network.json"
  jq "${jq_flags[@]}" '.seeds = [($stable / "\n")[$count:2 * $count][] | sub(":"; ".seed.test:")] |
    .bootnodes[] |= (. / ":" | "\(.[0]):\(.[1] | tonumber + 5000)")' <<<"$network" >"$plan_directory/aged-network.json"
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
  local stable_flags=()
  if has_stable_node; then stable_flags=("--first-node-argument=--link=$link,uplink=100Mbit"); fi
  if has_stable_node && ((host_index < entry_count)); then stable_flags+=("--first-node-argument=--http-listen=$1:$entry_port"); fi
  echo "$1" >"$work_directory/address"
  nuvola-lab fleet init "${fleet_flags[@]}" "${network_flags[@]}" --listen-ip "$1" --nodes "$2" \
    --seed "$((host_index + 1))" --link "$link" "${stable_flags[@]}" "${@:3}" >"$result_directory/identities"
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

run_settle() { nuvola-lab host settle "${fleet_flags[@]}"; }

run_status() {
  echo "$(nuvola-lab fleet status "${fleet_flags[@]}" | grep -c '^node-.* running') nodes;" \
    "$(grep -lE '^(panic|fatal error):' "$work_directory"/fleet/logs/* | wc -l) crashes;" \
    "$(tail -n 1 "$work_directory/fleet/logs/bridge-1.log")"
}

run_census() {
  open_results "$1"
  nice -n "$node_niceness" nuvola-lab host census "${fleet_flags[@]}" "${ledger_flags[@]}" "${@:2}" >"$result_directory/census.json"
}

add_field_client_flags() {
  if is_field; then client_flags+=(--network "$plan_directory/aged-network.json" --source-ip "$(<"$work_directory/address")"); fi
}

# Takes the start time, the total rate and flags. Each host draws its own trace: a sum of Poisson processes is a Poisson process.
write_trace() {
  nuvola-lab trace --seed "$(($1 * host_count + host_index))" --first-client $((host_index << 24)) \
    --blocks "$block_count" --rate "$(($2 * 1000 / host_count))e-3" "${@:3}" >"$trace"
}

silence_nodes() {
  nuvola-lab host silence "${volunteer_flags[@]}" --at "$(format_time "$1")"
  if has_stable_node && ((host_index % entry_count < silenced_stable_count)); then
    nuvola-lab host silence "${fleet_flags[@]}" --only node-0 --share 1
  fi
}

run_load() {
  local name=$1 start=$2 rate=$3 seconds=$4 factor=${5:-1} fault_offset=0 fault_pid=
  local trace=$work_directory/$name.trace.jsonl history=$work_directory/$name.history.jsonl
  open_results "$name"
  start_monitor
  nice -n "$node_niceness" nuvola-lab host churn "${volunteer_flags[@]}" &
  background_pids+=($!)
  if (($# > 5)); then
    fault_offset=$((warm_up_seconds + $6))
    # The census precedes repair, so it finds the fewest live copies.
    silence_nodes $((start + fault_offset)) && run_census "$name" &
    fault_pid=$!
  fi
  local time_flags=(--start-at "$(format_time "$start")" --fault-at "${fault_offset}s")
  write_trace "$start" "$rate" --warm-up "${warm_up_seconds}s" --duration "${seconds}s" --burst-factor "$factor" --burst-duration "${seconds}s"
  add_field_client_flags
  nuvola-lab replay --timeout 10s "${ledger_flags[@]}" "${time_flags[@]}" "${client_flags[@]}" --trace "$trace" --history "$history" >"$result_directory/replay"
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
  write_trace "$start" "$rate" --warm-up "${warm_up_seconds}s" "${plan_flags[@]}"
  taskset --cpu-list "$node_core_count-$(($(nproc) - 1))" nuvola-lab replay --timeout 10s "${ledger_flags[@]}" --start-at "$(format_time "$start")" \
    "${client_flags[@]}" --control "$work_directory/fleet/replay-0" --trace "$trace" --history "$history" >"$result_directory/replay" &
  background_pids+=($!)
  nuvola-lab host inject "${fleet_flags[@]}" "${plan_flags[@]}" --start-at "$(format_time "$start")" --node-cores "$node_core_count" \
    >"$result_directory/nodes.timeline.json"
  wait "${background_pids[@]}"
  background_pids=()
  nuvola-lab host timeline "$history" >"$result_directory/clients.timeline.json"
  tail -n 1 "$result_directory/replay"
}

# The times are those of "scenario flash": 30% of the nodes go silent at 5 s, and the crowd lasts from 7 to 10 s.
run_flash() {
  local name=$1 start=$2 trace=$work_directory/$1.trace.jsonl history=$work_directory/$1.history.jsonl part
  open_results "$name"
  write_trace "$start" "$3" --warm-up 5s --duration 8s --recent-share 0 --whole-block \
    --flash-rate "$(($4 * 1000 / host_count))e-3" --flash-duration 3s --hot-block "$5" --hot-from 2s "${@:6}"
  if ((host_index < host_count)); then silence_nodes $((start + 5)) & fi
  nuvola-lab replay --timeout 10s "${ledger_flags[@]}" --start-at "$(format_time "$start")" "${client_flags[@]}" --trace "$trace" --history "$history" >"$result_directory/replay"
  for part in crowd others; do
    mkdir -p "$result_directory/$part"
    jq -c --arg part "$part" 'select(.at_ms >= 7000 and .at_ms < 10000 and (.hot == true) == ($part == "crowd"))' "$history" >"$history.$part"
    nuvola-lab host reduce --start-at "$(format_time "$start")" "$history.$part" >"$result_directory/$part/latencies.json"
  done
}

run_new_blocks() {
  open_results "$1"
  add_field_client_flags
  nuvola-lab host new-blocks "${ledger_flags[@]}" "${client_flags[@]}" --duration "$2s" --first-client $((host_index << 24)) >"$result_directory/excesses"
}

run_down() { nuvola-lab fleet down "${fleet_flags[@]}"; }

step=${1:-} plan_directory=${2:-} background_pids=()
plan_directory=${plan_directory%/}
case $step:$# in
plan:[6-9] | plan:??) run_plan "${@:3}" ;;
bootstrap:[3-9] | bootstrap:??*) run_bootstrap "${@:3}" ;;
init:[6-9] | init:?? | flash:9 | flash:?? | new-blocks:6 | up:4 | publish:4 | settle:4 | status:4 | census:[56] | load:[89] | load:10 | recovery:9 | recovery:10 | down:4)
  work_directory=$3 host_index=$4
  fleet_flags=(--dir "$work_directory/fleet")
  load_plan
  volunteer_flags=("${fleet_flags[@]}")
  if has_stable_node; then volunteer_flags+=(--except node-0); fi
  trap 'code=$?; stop_background; ((code == 0)) || echo "$step failed: $(tail -n 1 "${result_directory:-}/log")"' EXIT
  "run_${step/-/_}" "${@:5}"
  ;;
*)
  echo "$usage" >&2
  exit 2
  ;;
esac
