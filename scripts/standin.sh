#!/usr/bin/env bash
# Runs the scale test, or one further step of it, on one host. See docs/scale-test.md.
set -euo pipefail

readonly usage='usage: standin.sh plan PLAN_DIRECTORY HOST_COUNT NODES_PER_HOST BLOCK_COUNT BLOCK_SIZE
       standin.sh run PLAN_DIRECTORY WORK_DIRECTORY ADDRESS COORDINATOR_ADDRESS TOTAL_RATE SECONDS FAULT_SECOND [FLEET_FLAG...]
       standin.sh start PLAN_DIRECTORY WORK_DIRECTORY ADDRESS COORDINATOR_ADDRESS [FLEET_FLAG...]
       standin.sh STEP PLAN_DIRECTORY WORK_DIRECTORY [ARGUMENT...]

steps: status | down | resume | restart NAME | settle NAME [--timeout=TIME] | census NAME [--verify]
       load NAME TOTAL_RATE SECONDS [FAULT_SECOND [TRACE_FLAG...]]
       flash NAME TOTAL_RATE CROWD_RATE BLOCK_NUMBER [TRACE_FLAG...]
       new-blocks NAME SECONDS
       recovery NAME TOTAL_RATE NODE_CORES --trigger=NAME,... [--down=SHARE]

environment of plan: LIVE_BLOCK_SIZE, LINK (reference, field or field,layout=1), PRODUCTION (1 for its ledger and clients)
environment of load: DOWN_SHARE (0.3) of the nodes are paused, and ERASED_PERCENT (0) of the hosts lose their data'
# The warm-up creates the returning clients. It is one interval of the timeline.
readonly warm_up_seconds=10
# A load starts at least this long after the hosts have met, in which each writes its trace and opens the ledger.
readonly preparation_seconds=12
# In the field profile, node-0 is an entry node on the entry_count fastest hosts, and a seed on
# as many more. An outage silences the first silenced_stable_count of each.
readonly entry_count=8 silenced_stable_count=3
readonly max_bootnode_count=2048
readonly coordinator_port=8500 entry_port=8600 first_bridge_port=8650 first_signer_port=8700 signer_count=4
# Only this share of the hosts run signers, and as many run clients. All run nodes.
readonly fast_percent=75
# The newest blocks are published first, so that nodes have their recent headers and slots when a load starts.
readonly newest_block_count=8192
# Production's last day has this many large blocks.
readonly day_block_count=7200
# Nodes yield to the load generator, whose scheduling lag counts as latency.
readonly node_niceness=10

format_time() { TZ=UTC printf '%(%Y-%m-%dT%H:%M:%SZ)T' "$1"; }

is_field() { [[ $link == field* ]]; }

is_production() { ((production == 1)); }

is_fast() { ((host_index < fast_count)); }

has_stable_node() { is_field && ((host_index < 2 * entry_count)); }

count_fast_hosts() { echo $((($1 * fast_percent + 99) / 100)); }

load_plan() {
  read -r host_count nodes_per_host block_count block_size start_time live_block_size link production <"$plan_directory/parameters"
  # Bridges run in data centers, without an uplink limit or an access network.
  bridge_link=rtt=80ms,jitter=10ms,loss=0.05%
  if is_field; then bridge_link=regions=true,jitter=10ms,loss=0.05%,mtu=1280${link#field}; fi
  ledger_flags=(--network "$network_file" --blocks "$block_count" --block-size "$block_size" --start-time "$start_time"
    --live-block-size "$live_block_size" --hash-cache "$plan_directory/hashes")
  old_block_count=$block_count
  if is_production; then
    old_block_count=$((block_count - day_block_count))
    ledger_flags+=(--recent-blocks "$day_block_count" --finality-depth 75)
  fi
}

# host_index is the host's rank by speed, from 0.
load_host() {
  read -r address coordinator_address speed host_index fast_count <"$work_directory/host"
  client_flags=(--link "$link")
  if is_field; then client_flags+=(--network "$work_directory/aged-network.json" --source-ip "$address"); fi
  if is_production; then client_flags+=(--client-type native); fi
  volunteer_flags=("${fleet_flags[@]}")
  if has_stable_node; then volunteer_flags+=(--except node-0); fi
}

# The signers' URLs are replaced once the hosts are ranked.
run_plan() {
  local signer_flags=() index network_file=$plan_directory/network.json
  for ((index = 0; index < signer_count; index++)); do signer_flags+=(--signer-url "http://127.0.0.1:$((first_signer_port + index))"); done
  nuvola network init --dir "$plan_directory" "${signer_flags[@]}"
  if ((${PRODUCTION:-0} == 1)); then : "${LIVE_BLOCK_SIZE:=1.1MB}" "${LINK:=field}"; fi
  echo "$1 $2 $3 $4 $(format_time -1) ${LIVE_BLOCK_SIZE:-200kB} ${LINK:-reference} ${PRODUCTION:-0}" >"$plan_directory/parameters"
  load_plan
  nuvola-lab host link "${ledger_flags[@]}"
}

# Takes the method, the path and flags of curl.
call_coordinator() {
  curl --silent --show-error --fail --noproxy '*' --max-time 30 --retry 120 --retry-delay 1 --retry-connrefused \
    --request "$1" "${@:3}" "http://$coordinator_address:$coordinator_port/$2"
}

# Waits for all hosts. Sets barrier_time, which is the same on each, and barrier_text to the lines $2 of all.
wait_for_hosts() {
  local result
  while result=$(call_coordinator PUT "barriers/$1/$address" --data-binary @- <<<"${2:-}") && [[ -z $result ]]; do sleep 0.5; done
  barrier_time=${result%%$'\n'*}
  barrier_text=$(tail -n +2 <<<"$result")
  [[ $barrier_time ]]
}

start_background() {
  "$@" &
  background_pids+=($!)
}

stop_background() {
  if ((${#background_pids[@]} > 0)); then
    kill "${background_pids[@]}" 2>/dev/null || true
    wait "${background_pids[@]}" || true
    background_pids=()
  fi
}

# Runs a command on all hosts at the same time, with $result_directory for its results. The coordinator merges them.
# A host on which it fails has no timing.json, but delays no other, and its nodes stay in the test.
run_phase() {
  local name=$1 start file
  result_directory=$work_directory/phases/$name
  mkdir -p "$result_directory"
  wait_for_hosts "$name-start"
  start=$barrier_time
  start_background nuvola-lab host monitor "${fleet_flags[@]}" >"$result_directory/samples.jsonl"
  (
    background_pids=()
    trap stop_background EXIT
    "${@:2}"
    echo "{\"start\": $start, \"end\": $EPOCHSECONDS, \"speed\": $speed}" >"$result_directory/timing.json"
  ) &
  wait $! || echo "$name failed: $(tail -n 1 "$work_directory/log")" | tee "$result_directory/failure"
  wait_for_hosts "$name-end"
  stop_background
  for file in "$result_directory"/*; do
    [[ ! -s $file ]] || call_coordinator PUT "results/$name/$host_index/${file##*/}" --data-binary "@$file"
  done
  wait_for_hosts "$name-results"
  if [[ $address == "$coordinator_address" ]]; then
    nuvola-lab host merge "$work_directory/results/$name"/* >"$work_directory/results/$name.txt"
    echo "$name took $((barrier_time - start)) s: $work_directory/results/$name.txt"
  fi
}

# Starts a process that outlives the script. Its data directory is in the fleet's, so that "fleet down" stops it.
start_service() {
  nohup nuvola-lab "$1" "${ledger_flags[@]}" --data-dir "$work_directory/fleet/data/$2" "${@:3}" \
    >>"$work_directory/fleet/logs/$2.log" 2>&1 &
}

start_coordinator() {
  mkdir -p "$work_directory/results"
  nohup nuvola-lab host coordinate --listen "$address:$coordinator_port" --results "$work_directory/results" \
    --hosts "$host_count" >>"$work_directory/log" 2>&1 &
  echo $! >"$work_directory/coordinator.pid"
}

# Prints the index, from 0, of the line $1 in the file $2.
find_rank() { awk -v line="$1" '$0 == line { print NR - 1; found = 1 } END { exit !found }' "$2"; }

# All hosts measure at once, because those that share a physical machine slow each other.
rank_hosts() {
  local addresses
  wait_for_hosts arrival
  speed=$(nuvola-lab host speed)
  wait_for_hosts speed "$speed $address"
  sort -rn <<<"$barrier_text" >"$work_directory/speeds"
  mapfile -t addresses < <(cut -d ' ' -f 2 "$work_directory/speeds")
  host_index=$(find_rank "$speed $address" "$work_directory/speeds")
  echo "$address $coordinator_address $speed $host_index $(count_fast_hosts ${#addresses[@]})" >"$work_directory/host"
  jq --argjson blocks "$block_count" '.block_count_hint = $blocks | $ARGS.positional as $hosts |
    .signer_urls |= (to_entries | map(.key as $index | .value | sub("127.0.0.1"; $hosts[$index % ($hosts | length)])))' \
    "$plan_directory/network.json" --args "${addresses[@]}" >"$network_file"
}

# The clients' file of the field profile has seeds, and bootnodes whose ports no node uses.
create_nodes() {
  local node_flags=() identities quarter network
  if has_stable_node; then node_flags=("--first-node-argument=--link=$link,uplink=100Mbit"); fi
  if has_stable_node && ((host_index < entry_count)); then node_flags+=("--first-node-argument=--http-listen=$address:$entry_port"); fi
  if is_production; then node_flags+=(--cap 1GB-10GB); fi
  identities=$(nuvola-lab fleet init "${fleet_flags[@]}" --network "$network_file" --listen-ip "$address" --nodes "$nodes_per_host" \
    --seed "$((host_index + 1))" --link "$link" "${node_flags[@]}" "$@")
  # A quarter of the listed nodes become bootnodes. Every host downloads the whole list, so it has no more than that needs.
  wait_for_hosts identities "$(head -n $((4 * max_bootnode_count / host_count + 1)) <<<"$identities")"
  quarter=$((($(wc -l <<<"$barrier_text") + 3) / 4))
  nuvola network add-bootnodes --network "$network_file" --bootnodes $((quarter < max_bootnode_count ? quarter : max_bootnode_count)) <<<"$barrier_text"
  is_field || return 0
  wait_for_hosts stable-nodes "$host_index ${identities%%$'\n'*}"
  local jq_flags=(--arg stable "$(sort -n <<<"$barrier_text" | cut -d ' ' -f 2)" --argjson count "$entry_count")
  network=$(jq "${jq_flags[@]}" --arg port "$entry_port" \
    '.entry_urls = [($stable / "\n")[:$count][] | sub(".*@"; "http://") | sub("[0-9]+$"; $port)]' "$network_file")
  echo "$network" >"$network_file"
  jq "${jq_flags[@]}" '.seeds = [($stable / "\n")[$count:2 * $count][] | sub(":"; ".seed.test:")] |
    .bootnodes[] |= (. / ":" | "\(.[0]):\(.[1] | tonumber + 5000)")' <<<"$network" >"$work_directory/aged-network.json"
  # A seed learns from its own file that it is one.
  if has_stable_node && ((host_index >= entry_count)); then
    jq --arg seed "${identities%%$'\n'*}" '.seeds += [$seed]' <<<"$network" >"$network_file"
  fi
}

start_nodes() {
  nice -n "$node_niceness" nuvola-lab fleet up "${fleet_flags[@]}" >&2
  nuvola-lab host joined "${fleet_flags[@]}"
}

start_services() {
  local index
  for ((index = host_index; index < signer_count; index += $(wc -l <"$work_directory/speeds"))); do
    cp -Rp "$plan_directory/signer-$index" "$work_directory/fleet/data/"
    chmod -R go= "$work_directory/fleet/data/signer-$index"
    start_service signer "signer-$index" --listen "$address:$((first_signer_port + index))"
  done
  if ((host_index == 0)); then start_service bridge bridge-0 --link "$bridge_link" --range "$block_count-"; fi
}

list_ranges() {
  local old_count=$((block_count > newest_block_count ? block_count - newest_block_count : 0))
  echo "$old_count-$((block_count - 1))"
  if ((old_count > 0)); then echo "0-$((old_count - 1))"; fi
}

# The bridges share each range, and exit with 0 once all of it is saved. Forwarding would cost the hosts more CPU.
publish_ledger() {
  local range port=$first_bridge_port peer_urls bridge_count
  # A bridge sends as fast as its host's tunnel. Production's nodes saturate the slow hosts without one.
  if is_production; then bridge_count=$fast_count; else bridge_count=$(wc -l <"$work_directory/speeds"); fi
  ((host_index < bridge_count)) || return 0
  for range in $(list_ranges); do
    peer_urls=$(head -n "$bridge_count" "$work_directory/speeds" | sed "s|.* \(.*\)|http://\1:$port|" | paste -sd ,)
    start_service bridge bridge-1 --link "$bridge_link" --range "$range" --part "$host_index/$bridge_count" \
      --metrics-listen "$address:$((port++))" --peers "$peer_urls" --forward=false
    if wait $!; then echo "$range" >>"$work_directory/saved-ranges"; fi
  done
}

# One host's word for a range suffices.
check_ledger_saved() {
  local range
  touch "$work_directory/saved-ranges"
  wait_for_hosts "$1-saved-ranges" "$(<"$work_directory/saved-ranges")"
  for range in $(list_ranges); do
    grep -qxF "$range" <<<"$barrier_text" && continue
    echo "blocks $range are not saved; see fleet/logs/bridge-1.log" >&2
    return 1
  done
}

run_start() {
  address=$1 coordinator_address=$2
  if [[ $address == "$coordinator_address" ]]; then start_coordinator; fi
  rank_hosts
  load_host
  create_nodes "${@:3}"
  run_phase join start_nodes
  start_services
  run_phase publish publish_ledger
  check_ledger_saved publish
}

run_run() {
  run_start "$1" "$2" "${@:6}"
  if is_field; then run_settle settle; fi
  run_load peak "$3" "$4" "$5"
  run_census census
}

# Paused and replaced nodes start too.
run_restart() {
  nuvola-lab fleet down "${fleet_flags[@]}" >&2
  run_phase "$1" start_nodes
  start_services
}

run_resume() { nuvola-lab host resume "${fleet_flags[@]}"; }

run_settle() { run_phase "$1" nuvola-lab host settle "${fleet_flags[@]}" "${@:2}" >&2; }

run_status() {
  echo "$(nuvola-lab fleet status "${fleet_flags[@]}" | grep -c '^node-.* running') nodes;" \
    "$(grep -lE '^(panic|fatal error):' "$work_directory"/fleet/logs/* | wc -l) crashes;" \
    "$(tail -qn 1 "$work_directory"/fleet/logs/bridge-1.log 2>/dev/null)"
}

take_census() {
  nice -n "$node_niceness" nuvola-lab host census "${fleet_flags[@]}" "${ledger_flags[@]}" "$@" >"$result_directory/census.json"
}

run_census() { run_phase "$1" take_census "${@:2}"; }

has_clients() { ((steal_rank < fast_count)); }

# Sets load_start to the first multiple of 10 s that leaves time to prepare, and names the files of a replay.
# It ranks the hosts by the share of their time that has been stolen, which predicts a late load generator better than speed.
schedule_load() {
  local key
  key="$(awk '$1 == "cpu" { for (i = 2; i <= 9; i++) total += $i; print int(100 * $9 / total) }' /proc/stat) $host_index"
  wait_for_hosts "${result_directory##*/}-steal" "$key"
  steal_rank=$(find_rank "$key" <(sort -k 1,1n -k 2,2n <<<"$barrier_text"))
  load_start=$(((barrier_time + preparation_seconds + 9) / 10 * 10))
  start_flags=(--start-at "$(format_time "$load_start")")
  trace=$result_directory.trace.jsonl
  history=$result_directory.history.jsonl
}

# Takes the total rate and flags. Each host draws its own trace: a sum of Poisson processes is a Poisson process.
write_trace() {
  nuvola-lab trace --seed "$((load_start * host_count + host_index))" --first-client $((host_index << 24)) \
    --blocks "$old_block_count" --rate "$(divide_rate "$1")" "${@:2}" >"$trace"
}

divide_rate() { echo "$(($1 * 1000 / fast_count))e-3"; }

replay_trace() {
  nuvola-lab replay --timeout 10s "${ledger_flags[@]}" "${start_flags[@]}" "${client_flags[@]}" --trace "$trace" --history "$history" "$@" \
    >"$result_directory/replay"
}

sleep_until() { sleep $(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0)); }

# The erased hosts are spread evenly over the ranks.
inject_fault() {
  if ((host_index * ${ERASED_PERCENT:-0} % 100 < ${ERASED_PERCENT:-0})); then
    nuvola-lab host erase "${volunteer_flags[@]}" --at "$(format_time "$1")"
  fi
  nuvola-lab host silence "${volunteer_flags[@]}" --share "${DOWN_SHARE:-0.3}" --at "$(format_time "$1")"
  if has_stable_node && ((host_index % entry_count < silenced_stable_count)); then
    nuvola-lab host silence "${fleet_flags[@]}" --only node-0 --share 1
  fi
}

apply_load() {
  local rate=$1 seconds=$2 fault_offset=0 fault_pid=
  schedule_load
  start_background nice -n "$node_niceness" nuvola-lab host churn "${volunteer_flags[@]}"
  if ((${3:-0} > 0)); then
    fault_offset=$((warm_up_seconds + $3))
    # The census precedes repair, so it finds the fewest live copies.
    inject_fault $((load_start + fault_offset)) && take_census &
    fault_pid=$!
  fi
  if has_clients; then
    write_trace "$rate" --warm-up "${warm_up_seconds}s" --duration "${seconds}s" "${@:4}"
    replay_trace --fault-at "${fault_offset}s"
    nuvola-lab host reduce "${start_flags[@]}" --fault-at "${fault_offset}s" "$history" >"$result_directory/latencies.json"
    # The report has the verdicts.
    nuvola-lab check "${ledger_flags[@]}" --json "$history" >"$result_directory/check.json" || true
  fi
  if [[ $fault_pid ]]; then wait "$fault_pid"; fi
  sleep_until $((load_start + warm_up_seconds + seconds))
}

run_load() {
  check_ledger_saved "$1"
  run_phase "$1" apply_load "${@:2}"
}

apply_triggers() {
  local rate=$1 node_core_count=$2 plan_flags=("${@:3}") replay_pid=
  schedule_load
  if has_clients; then
    write_trace "$rate" --warm-up "${warm_up_seconds}s" "${plan_flags[@]}"
    (taskset --cpu-list --pid "$node_core_count-$(($(nproc) - 1))" "$BASHPID" >&2 && replay_trace --control "$work_directory/fleet/replay-0") &
    replay_pid=$!
  fi
  nuvola-lab host inject "${fleet_flags[@]}" "${plan_flags[@]}" "${start_flags[@]}" --node-cores "$node_core_count" \
    >"$result_directory/nodes.timeline.json"
  if [[ $replay_pid ]]; then
    wait "$replay_pid"
    nuvola-lab host timeline "$history" >"$result_directory/clients.timeline.json"
  fi
}

run_recovery() { run_phase "$1" apply_triggers "${@:2}"; }

# The times are those of "scenario flash": 30% of the nodes go silent at 5 s, and the crowd lasts from 7 to 10 s.
apply_crowd() {
  schedule_load
  start_background inject_fault $((load_start + 5))
  if has_clients; then
    write_trace "$1" --warm-up 5s --duration 8s --recent-share 0 --whole-block \
      --flash-rate "$(divide_rate "$2")" --flash-duration 3s --hot-block "$3" --hot-from 2s "${@:4}"
    replay_trace
    nuvola-lab host reduce "${start_flags[@]}" "$history" >"$result_directory/latencies.json"
  fi
}

run_flash() { run_phase "$1" apply_crowd "${@:2}"; }

# It waits for no other host, so that it can run beside a load.
run_new_blocks() {
  is_fast || return 0
  nuvola-lab host new-blocks "${ledger_flags[@]}" "${client_flags[@]}" --duration "$2s" --first-client $((host_index << 24)) |
    call_coordinator PUT "results/$1/$host_index/excesses" --data-binary @-
}

run_down() {
  nuvola-lab fleet down "${fleet_flags[@]}"
  if [[ $address == "$coordinator_address" ]]; then kill "$(<"$work_directory/coordinator.pid")"; fi
}

step=${1:-} background_pids=()
case $step:$# in
plan:6)
  plan_directory=$2
  run_plan "${@:3}"
  ;;
run:[89] | run:?? | start:[5-9] | start:?? | status:3 | down:3 | resume:3 | restart:4 | settle:[45] | census:[45] | load:[6-9] | load:?? | flash:[7-9] | flash:?? | new-blocks:5 | recovery:[78])
  mkdir -p "$3"
  plan_directory=$(realpath "$2")
  work_directory=$(realpath "$3")
  network_file=$work_directory/network.json
  fleet_flags=(--dir "$work_directory/fleet")
  load_plan
  [[ $step == run || $step == start ]] || load_host
  exec 2>>"$work_directory/log"
  trap 'code=$?; stop_background; ((code == 0)) || echo "$step failed: $(tail -n 1 "$work_directory/log")"' EXIT
  "run_${step/-/_}" "${@:4}"
  ;;
*)
  echo "$usage" >&2
  exit 2
  ;;
esac
