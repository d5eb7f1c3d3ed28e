#!/usr/bin/env bash
# Prints on one line how long a planned lease move delays the transfers of `BINARY bench`, in units of R.
# A local cluster moves the leases of one group, or all leases of a node, in two of every four seconds.
#
#   move_max, quiet_max   the median over the seconds with and without a move of their slowest transfer, in ms
#   delay_R               (move_max - quiet_p99) / R. A move overlaps about a hundred transfers, so the slowest would take about quiet_p99 without it
#   noise_R               (quiet_max - quiet_p99) / R, the least delay_R that the run can show
#
# A second line has the mean stages of the 100 slowest transactions. It also accepts the binaries of
# earlier commits. It needs Linux, jq, curl with HTTP/2, and about 20 idle cores at the default rate.
set -euo pipefail

if [[ $# -lt 2 || ($2 != group && $2 != node) ]]; then
  echo "usage: [RATE=50000] [CYCLE_COUNT=6] [BASE_PORT=23700] $0 BINARY group|node [FLAGS OF cluster start...]" >&2
  exit 1
fi
binary=$1 scope=$2 rate=${RATE:-50000} cycle_count=${CYCLE_COUNT:-6} base_port=${BASE_PORT:-23700}
warmup_seconds=3 start_delay_seconds=5
directory=$(mktemp -d)
export CACHE_DIRECTORY=$directory
trap '"$binary" cluster kill --all --directory "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT

cluster=$("$binary" cluster start --directory "$directory/cluster" --nodes 9 --ranges 20000 --zone-delay 1ms --base-port "$base_port" --json "${@:3}" | tail -n 1)
endpoints=$(jq --raw-output '[.endpoints[].address] | join(",")' <<<"$cluster")

# transfer_lease SOURCE GROUP TARGET calls Admin.TransferLease, whose successful response has 5 bytes. GROUP and TARGET are below 128.
transfer_lease() {
  local request
  request=$(printf '\\0\\0\\0\\0\\x04\\x08\\x%02x\\x10\\x%02x' "$2" "$3")
  [[ $(printf '%b' "$request" | curl --silent --noproxy '*' --http2-prior-knowledge --header 'content-type: application/grpc' --data-binary @- \
    --output /dev/null --write-out '%{size_download}' "http://127.0.0.1:$((base_port + $1 - 1))/parakv.v1.Admin/TransferLease") == 5 ]]
}

# Nodes 4 to 6 are a triple. A transfer to the leaseholder itself succeeds without an effect.
source_node=4 target_node=5 groups=()
for group in $(seq "$(jq '[.group_count, 127] | min' <<<"$cluster")"); do
  if transfer_lease "$source_node" "$group" "$source_node"; then groups+=("$group"); fi
done
if [[ ${#groups[@]} -eq 0 ]]; then
  echo "node=$source_node holds no lease" >&2
  exit 1
fi
if [[ $scope == group ]]; then groups=("${groups[0]}"); fi

start_time=$(($(date +%s) + start_delay_seconds))
"$binary" bench --endpoints "$endpoints" --rate "$rate" --warmup "${warmup_seconds}s" --duration "$((4 * cycle_count))s" \
  --start-time "$(date --utc --date "@$start_time" +%FT%TZ)" --json >"$directory/report" &
bench_pid=$!

# move_leases SECOND SOURCE TARGET moves the leases early in that second of the measured time.
move_leases() {
  sleep "$(jq --null-input "[$start_time + $warmup_seconds + $1 + 0.3 - now, 0] | max")"
  for group in "${groups[@]}"; do
    (transfer_lease "$2" "$group" "$3" && echo "$1" >>"$directory/moves") &
  done
}
touch "$directory/moves"
for ((second = 2; second < 4 * cycle_count; second += 4)); do
  move_leases "$second" "$source_node" "$target_node"
  move_leases "$((second + 1))" "$target_node" "$source_node"
done
sleep 0.5
"$binary" transaction list --slow --endpoints "$endpoints" --max-age "$((4 * cycle_count - 1))s" --limit 100 --json >"$directory/slowest"
wait "$bench_pid"

tail -n 1 "$directory/report" | jq --raw-output --slurpfile moves "$directory/moves" --slurpfile slowest "$directory/slowest" \
  --argjson expected_count "$((2 * cycle_count * ${#groups[@]}))" '
  def get_median: sort | .[length / 2 | floor];
  def format_fields: to_entries | map("\(.key)=\(.value * 10 | round / 10)") | join(" ");
  .consensus_round_trip_ms as $round_trip
  | [.timeline[$moves | unique[]].transfer_max_ms] as $move_maxima
  | [.timeline | to_entries[] | select(.key % 4 < 2) | .value] as $quiet
  | ([$quiet[].transfer_p99_ms] | get_median) as $quiet_p99
  | ([$quiet[].transfer_max_ms] | get_median) as $quiet_max
  | ({
    delay_R: ((($move_maxima | get_median) - $quiet_p99) / $round_trip), worst_delay_R: ((($move_maxima | max) - $quiet_p99) / $round_trip),
    noise_R: (($quiet_max - $quiet_p99) / $round_trip), R: $round_trip, move_max: ($move_maxima | get_median),
    move_p99: ([.timeline[$moves | unique[]].transfer_p99_ms] | get_median), quiet_max: $quiet_max, quiet_p99: $quiet_p99,
    moves: ($moves | length), refused_moves: ($expected_count - ($moves | length)), failed: (.failed_count + .failed_read_count), violations: .violation_count
  } | format_fields),
  ($slowest[0].transactions | length as $count | [.[].stages[]] | group_by(.stage)
  | map({key: .[0].stage, value: (map(.duration_ms) | add / $count)} | select(.value >= 0.15)) | sort_by(-.value) | from_entries | format_fields)'
