#!/usr/bin/env bash
# Replaces cmd/parakv/default.pgo, the CPU profile by which `go build` optimizes the binary.
# It profiles the nodes of two local clusters, and takes about five minutes on four cores.
# Usage: scripts/update-profile.sh [BASE_PORT]
set -euo pipefail
cd "$(dirname "$0")/.."

base_port=${1:-7600}
profile_seconds=15
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
go build -trimpath -pgo=off -o "$work_directory/parakv" ./cmd/parakv

# profile_nodes NAME NODE_COUNT BENCH_FLAG...
profile_nodes() {
  local name=$1 node_count=$2 index process_ids=()
  shift 2
  "$work_directory/parakv" bench --local --memory-backed --share-cores --accounts 100000 --base-port "$base_port" \
    --nodes "$node_count" --duration "$((profile_seconds + 8))s" "$@" &
  process_ids+=($!)
  sleep 6
  # The HTTP ports follow those of the nodes.
  for ((index = 0; index < node_count; index++)); do
    curl --silent --show-error --fail --output "$work_directory/$name-$index.pprof" \
      "http://127.0.0.1:$((base_port + node_count + index))/debug/pprof/profile?seconds=$profile_seconds" &
    process_ids+=($!)
  done
  for index in "${process_ids[@]}"; do
    wait "$index"
  done
}

# The first has the large batches of a peak, and the second the small messages of a large cluster.
profile_nodes peak 3 --groups 18 --rate 0
profile_nodes paced 6 --groups 60 --rate 4000 --node-flag=--shards=2
go tool pprof -proto -output cmd/parakv/default.pgo "$work_directory"/*.pprof
# Other inlining can move a variable to the heap, which the tests without the profile would not show.
go test -pgo=cmd/parakv/default.pgo -run Budgets ./internal/harness/commitbench
