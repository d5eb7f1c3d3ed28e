#!/usr/bin/env bash
# Prints on one line how much a local cluster adds to a delay that all of its nodes share. FAULT is one of:
#
#   stall=MS     the disk takes no write for MS milliseconds, once in every 4 s
#   limit=MIB    the disk takes MIB MiB/s from all nodes together
#   pause=MS     a random tenth of the nodes pauses for MS/10 to MS milliseconds, about twice per second
#
# The fault lasts for FAULT_SECONDS, and the measured time for 4 s longer. The cluster and the accounts must be created within START_DELAY_SECONDS.
# The figures are:
#
#   p99, syncs, ratio   the transfers' p99, the slowest 1%'s mean time in syncs, both in ms, and their quotient
#   lease_moves         the leaders that were elected, with or without a planned transfer
#
# Further lines have the slowest 1%'s stages, the p99 of each second, and the events that follow a suspected failure.
# It also accepts the binaries of earlier commits. It needs jq, root, the blkio controller of cgroup v1, a $TMPDIR
# on a disk, and about 32 idle cores at the default size. The disk faults throttle only the cluster's own cgroup.
set -euo pipefail

if [[ $# -lt 2 || ! $2 =~ ^(stall|limit|pause)=([1-9][0-9]*)$ ]]; then
  echo "usage: [NODE_COUNT=60] [RATE=50000] [FAULT_SECONDS=12] [START_DELAY_SECONDS=14] [BASE_PORT=23700]" \
    "$0 BINARY stall=MS|limit=MIB|pause=MS [FLAGS OF bench...]" >&2
  exit 1
fi
binary=$1 fault=${BASH_REMATCH[1]} amount=${BASH_REMATCH[2]} fault_seconds=${FAULT_SECONDS:-12}
start_delay_seconds=${START_DELAY_SECONDS:-14} warmup_seconds=4 recovery_seconds=4 stall_period_seconds=4
directory=$(mktemp -d) cgroup=/sys/fs/cgroup/blkio/parakv-stall-$$
export CACHE_DIRECTORY=$directory
source_device=$(findmnt --noheadings --output SOURCE --target "$directory")
device=$(lsblk --noheadings --inverse --raw --output MAJ:MIN "$source_device" | tail -n 1)

# limit_writes BYTES_PER_SECOND removes the limit if it is 0.
limit_writes() { echo "$device $1" >"$cgroup/blkio.throttle.write_bps_device"; }
sleep_until() { sleep "$(jq --null-input "[$1 - now, 0] | max")"; }
sleep_milliseconds() { sleep "${1}e-3"; }
# remove_cluster also ends a benchmark that still runs. The cgroup has only the processes of this script.
# shellcheck disable=SC2317 # The trap calls it.
remove_cluster() {
  limit_writes 0
  until rmdir "$cgroup" 2>/dev/null; do
    xargs --no-run-if-empty kill -KILL <"$cgroup/cgroup.procs" 2>/dev/null || true
    sleep 0.1
  done
  rm -rf "$directory"
}
mkdir "$cgroup"
trap remove_cluster EXIT

# With --local, the nodes share a scheduling group and have a lower priority. Beside a cluster of
# `cluster start`, whose nodes each have a session, the generator would get the CPU share of one node.
start_time=$(($(date +%s) + start_delay_seconds))
(
  echo "$BASHPID" >"$cgroup/cgroup.procs"
  exec "$binary" bench --local --directory "$directory" --nodes "${NODE_COUNT:-60}" --base-port "${BASE_PORT:-23700}" --rate "${RATE:-50000}" \
    --warmup "${warmup_seconds}s" --duration "$((fault_seconds + recovery_seconds))s" \
    --start-time "$(date --utc --date "@$start_time" +%FT%TZ)" --json "${@:3}" >"$directory/report"
) &
bench_pid=$!

fault_time=$((start_time + warmup_seconds))
sleep_until "$fault_time"
case $fault in
stall)
  for ((second = 0; second < fault_seconds; second += stall_period_seconds)); do
    sleep_until "$((fault_time + second)).1"
    limit_writes 2 # The kernel rejects 1.
    sleep_milliseconds "$amount"
    limit_writes 0
  done
  ;;
limit)
  limit_writes "$((amount << 20))"
  sleep "$fault_seconds"
  limit_writes 0
  ;;
pause)
  RANDOM=1
  mapfile -t node_pids < <(pgrep --parent "$bench_pid" --full ' node start ')
  while ((EPOCHSECONDS < fault_time + fault_seconds)); do
    paused_pids=()
    for _ in $(seq "$(((${#node_pids[@]} + 9) / 10))"); do paused_pids+=("${node_pids[RANDOM % ${#node_pids[@]}]}"); done
    kill -STOP "${paused_pids[@]}"
    sleep_milliseconds "$((amount * (10 + RANDOM % 91) / 100))"
    kill -CONT "${paused_pids[@]}"
    sleep 0.4
  done
  ;;
esac
exit_code=0
wait "$bench_pid" || exit_code=$?
report=$(tail -n 1 "$directory/report")
if ! jq --exit-status .timeline <<<"$report" &>/dev/null; then
  echo "no report: exit_code=$exit_code output=$report" >&2
  exit 1
fi

jq --raw-output '
  def format_fields: to_entries | map("\(.key)=\(.value | if . == null then "-" elif . >= 100 then round else . * 100 | round / 100 end)") | join(" ");
  ([.latency_stages[] | select(.stage | endswith("_sync")) | .slowest_percent_ms] | add // 0) as $syncs
  | ({
    p99: .transfer_p99_ms, syncs: $syncs, ratio: (if $syncs > 0 then .transfer_p99_ms / $syncs else null end), failed: (.failed_count + .failed_read_count),
    ambiguous: .ambiguous_count, lease_moves: (.event_counts.leader_elected // 0), p50: .transfer_p50_ms, max: .transfer_max_ms,
    cpu_us: .cpu_microseconds_per_transfer, violations: .violation_count
  } | format_fields),
  ([.latency_stages[] | select(.slowest_percent_ms >= 1) | {key: .stage, value: (.slowest_percent_ms | round)}] | sort_by(-.value) | from_entries | format_fields),
  ([.timeline[].transfer_p99_ms | round] | join(" ")),
  (.event_counts | with_entries(select(.value > 0 and (.key | test("elect|slow|promise|silence|suspect|recovery_started|resent|shed|push")))) | format_fields)' <<<"$report"
exit "$exit_code"
