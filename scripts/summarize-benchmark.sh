#!/usr/bin/env bash
# Runs `BINARY bench --local --json FLAGS...` and prints the figures of docs/benchmarks.md on one line.
# With --stages, further lines have the latency stages and the highest p99 of a second in each 10 s.
# It also accepts the binaries of earlier commits, whose reports lack some fields. It needs Linux and jq.
set -euo pipefail

prints_stages=false
if [[ ${1-} == --stages ]]; then
  prints_stages=true
  shift
fi
if [[ $# -lt 1 ]]; then
  echo "usage: $0 [--stages] BINARY [FLAGS...]" >&2
  exit 1
fi

read_steal_ticks() { awk '$1 == "cpu" { print $9 }' /proc/stat; }
read_written_kib() { awk '$1 == "pgpgout" { print $2 }' /proc/vmstat; }

start_steal_ticks=$(read_steal_ticks) start_written_kib=$(read_written_kib) exit_code=0
report=$("$1" bench --local --json "${@:2}" | tail -n 1) || exit_code=$?
if [[ $report != '{'* ]]; then
  echo "no report: exit_code=$exit_code" >&2
  exit 1
fi

jq --raw-output --argjson prints_stages "$prints_stages" --argjson seconds "$((SECONDS + 1))" \
  --argjson steal_ticks "$(($(read_steal_ticks) - start_steal_ticks))" --argjson ticks_per_second "$(getconf CLK_TCK)" \
  --argjson written_kib "$(($(read_written_kib) - start_written_kib))" '
  def format_number: if . == null then "-" elif . >= 100 then round else . * 10 | round / 10 end;
  def format_fields: to_entries | map("\(.key)=\(.value | format_number)") | join(" ");
  ({
    R: .consensus_round_trip_ms, rate: .committed_per_second,
    p50: .transfer_p50_ms, p99: .transfer_p99_ms, p999: .transfer_p999_ms, max: .transfer_max_ms,
    read50: .read_p50_ms, read99: .read_p99_ms, cpu_us: .cpu_microseconds_per_transfer,
    failed: (.failed_count + .failed_read_count), ambiguous: .ambiguous_count, violations: .violation_count,
    stolen: ($steal_ticks / $ticks_per_second / $seconds), GiB: ($written_kib / 1048576)
  } | format_fields),
  if $prints_stages then
    ([.latency_stages[]? | select(.p99_ms >= 0.15 or .p50_ms >= 0.15) | "\(.stage)=\(.p50_ms | format_number)/\(.p99_ms | format_number)"] | join(" ")),
    ([range(0; .timeline | length; 10) as $index | [.timeline[$index:$index + 10][].transfer_p99_ms] | max | round] | join(" "))
  else empty end' <<<"$report"
exit "$exit_code"
