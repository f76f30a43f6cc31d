#!/usr/bin/env bash
# Runs the scenarios that judge the whole system, and prints one table of their
# required figures. It needs 32 cores that run nothing else. See docs/lab.md.
set -euo pipefail

if (($# != 2)); then
  echo 'usage: regression.sh NUVOLA_LAB OUTPUT_DIRECTORY' >&2
  exit 2
fi
readonly lab=$1 output_directory=$2
failed_names=()

# Prints a row for each required figure, recovery trigger, violated promise and error of a report.
list_rows() {
  awk -v name="$1" '
    function print_row(figure, value, required, verdict) { print name "\t" figure "\t" value "\t" required "\t" verdict }
    / \(required: / {
      split($0, parts, /: | \(required: |\)/)
      print_row(parts[1], parts[2], parts[3], /MISSED$/ ? "MISSED" : "ok")
    }
    /^$/ { is_trigger = 0 }
    is_trigger && split($0, cells, /  +/) == 10 {
      print_row(cells[1] ": p99 ms before, after; failed during, after; requests",
        cells[2] ", " cells[4] "; " cells[5] ", " cells[6] "; " cells[9], "see the report", cells[10])
    }
    /^trigger  +p99/ { is_trigger = 1 }
    /^P[1-5] VIOLATED/ { print_row($1 " violations", $3, "at most 0", "MISSED") }
    /^scenario=/ { print_row("overall", $5 " " $6, "-", "-"); has_totals = 1 }
    END { if (!has_totals) print_row("completed", "no", "yes", "MISSED") }
  ' "$output_directory/$1.txt"
}

run_scenario() {
  echo "$SECONDS s: scenario ${*:2}" >&2
  "$lab" scenario "${@:2}" --dir /dev/shm >"$output_directory/$1.txt" 2>"$output_directory/$1.log" || failed_names+=("$1")
  list_rows "$1" >>"$output_directory/table.tsv"
}

mkdir -p "$output_directory"
printf 'scenario\tfigure\tvalue\trequired\tverdict\n' >"$output_directory/table.tsv"
run_scenario production production
run_scenario peak peak --nodes 800 --blocks 2000 --churn 20% --duration 40s
run_scenario field field --nodes 800 --blocks 2000 --rate 600
run_scenario flash flash --nodes 800
run_scenario carrier flash --nodes 800 --carrier
run_scenario recovery recovery --nodes 400 --trigger delay-30,pause,load
run_scenario idle idle --blocks 2000

awk -F '\t' '{ printf "%-10s %-68s %-30s %-15s %s\n", $1, $2, $3, $4, $5 }' "$output_directory/table.tsv"
if ((${#failed_names[@]} > 0)); then
  echo "FAILED in $SECONDS s: ${failed_names[*]}. The reports are in $output_directory."
  exit 1
fi
echo "PASSED in $SECONDS s. The reports are in $output_directory."
