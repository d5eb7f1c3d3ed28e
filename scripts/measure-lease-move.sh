#!/usr/bin/env bash
# Prints on one line how long a planned lease move delays transfers, in units of R. While `BINARY bench` loads a local cluster,
# internal/harness/leaseprobe moves one lease, or all leases of a node, every 400 ms, and times 90 transfers around each move.
#
#   move_ms, control_ms   the slowest of those transfers, with and without a move: the median over all moves
#   delay_R               (move_ms - control_ms) / R. p90_delay_R and max_delay_R use other quantiles of the moves
#   p99, max              those of the benchmark, in ms
#
# A second line has the mean stages of the slowest transfers. It also accepts the binaries of earlier
# commits. The default is 9 nodes, and --nodes changes that. It needs Linux, Go, jq, and about 20 idle cores at the default rate.
set -euo pipefail

if [[ $# -lt 2 || ($2 != group && $2 != node) ]]; then
  echo "usage: [RATE=50000] [DURATION_SECONDS=15] [BASE_PORT=23700] $0 BINARY group|node [FLAGS OF cluster start...]" >&2
  exit 1
fi
binary=$1 rate=${RATE:-50000} duration_seconds=${DURATION_SECONDS:-15} group_count=1
if [[ $2 == node ]]; then group_count=1000; fi
warmup_seconds=3
directory=$(mktemp -d)
export CACHE_DIRECTORY=$directory
trap '"$binary" cluster kill --all --directory "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT

go build -C "$(dirname "$0")/.." -o "$directory/leaseprobe" ./internal/harness/leaseprobe
cluster=$("$binary" cluster start --directory "$directory/cluster" --nodes 9 --ranges 20000 --zone-delay 1ms --base-port "${BASE_PORT:-23700}" --json "${@:3}" | tail -n 1)
list_endpoints() { jq --raw-output "[.endpoints[$1].address] | join(\",\")" <<<"$cluster"; }

"$binary" bench --endpoints "$(list_endpoints '')" --rate "$rate" --warmup "${warmup_seconds}s" --duration "$((duration_seconds + 2))s" --json >"$directory/report" &
bench_pid=$!
# The load follows the creation of the accounts, which takes about 2,000 transactions.
count_commits() { "$binary" cluster status --directory "$directory/cluster" --json | jq '[.endpoints[].report.event_counts.transaction_committed] | add'; }
while kill -0 "$bench_pid" && [[ $(count_commits) -lt 3000 ]]; do sleep 0.2; done
sleep "$((warmup_seconds - 1))"
# Nodes 4 to 6 are a triple.
probes=$("$directory/leaseprobe" --endpoints "$(list_endpoints 3,4,5)" --groups "$group_count" --duration "${duration_seconds}s")
wait "$bench_pid"

tail -n 1 "$directory/report" | jq --raw-output --argjson probes "$probes" '
  def get_quantile($fraction): .[(length - 1) * $fraction | round];
  def format_fields: map("\(.key)=\(.value * 10 | round / 10)") | join(" ");
  .consensus_round_trip_ms as $round_trip | $probes.move_maxima_ms as $moves | ($probes.control_maxima_ms | get_quantile(0.5)) as $control
  | def get_delay($fraction): (($moves | get_quantile($fraction)) - $control) / $round_trip;
  ({
    delay_R: get_delay(0.5), p90_delay_R: get_delay(0.9), max_delay_R: get_delay(1), R: $round_trip,
    move_ms: ($moves | get_quantile(0.5)), control_ms: $control, control_p90_ms: ($probes.control_maxima_ms | get_quantile(0.9)),
    moves: ($moves | length), refused: $probes.refused_count, p99: .transfer_p99_ms, max: .transfer_max_ms,
    failed: (.failed_count + .failed_read_count), violations: .violation_count
  } | to_entries | format_fields),
  ($probes.stages_ms | to_entries | map(select(.value >= 0.15)) | sort_by(-.value) | format_fields)'
