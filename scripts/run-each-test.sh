#!/usr/bin/env bash
# Runs each test of a Go test executable in a process of its own, 4 at a time.
# The timeout applies to each test, where that of "go test" applies to their sum.
# Usage: go test -timeout 0 -exec "$PWD/scripts/run-each-test.sh" PACKAGE...
set -euo pipefail

executable=${1:?usage: scripts/run-each-test.sh EXECUTABLE [FLAG...]}
"$executable" -test.list '^(Test|Fuzz|Example)' | xargs -P 4 -I {} "$@" -test.timeout 20m -test.run '^{}$'
