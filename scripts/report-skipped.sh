#!/usr/bin/env bash
# Runs a test command, and then lists the tests that gotestsum and the spec
# reporter of Node.js reported as skipped, with their reasons.
# Usage: scripts/report-skipped.sh COMMAND...
set -uo pipefail

log_file=$(mktemp) || exit
trap 'rm -f "$log_file"' EXIT
"$@" | tee "$log_file"
exit_code=$?

awk '
	/^(=== |DONE |$)/ { is_reason = 0 }
	is_reason { list = list $0 "\n" }
	sub(/^=== SKIP: /, "") { list = list $0 "\n"; count++; is_reason = 1 }
	sub(/^ *﹣ /, "sdk/js ") { list = list $0 "\n"; count++ }
	END { printf "\nSkipped tests: %d\n%s", count, list }
' "$log_file"
exit "$exit_code"
