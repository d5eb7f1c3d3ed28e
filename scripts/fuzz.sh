#!/usr/bin/env bash
# Runs every fuzz target for TIME each (default 30s). Further arguments go to `go test`.
# Usage: scripts/fuzz.sh [TIME [-parallel N]]
set -euo pipefail
cd "$(dirname "$0")/.."

fuzz_time=${1:-30s}
exit_code=0
while IFS=: read -r file target; do
	echo "== $(dirname "$file") ${target#func }"
	go test "./$(dirname "$file")" -run '^$' -fuzz "^${target#func }\$" -fuzztime "$fuzz_time" "${@:2}" || exit_code=1
done < <(git grep --only-matching --extended-regexp '^func Fuzz[A-Za-z0-9]+' -- '*_test.go')
exit $exit_code
