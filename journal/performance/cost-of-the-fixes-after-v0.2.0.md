# What the fixes after v0.2.0 cost the main job

`scripts/summarize-benchmark.sh bin/parakv --nodes 9 --rate 50000 --warmup 3s --duration 45s`, on a quiet machine with 32 cores, alternating. R was 2.6 ms, and no run had a failure or a violation.

| Build | p50, ms | p99, ms | p99.9, ms | µs of CPU per transfer | Stolen cores |
|---|---|---|---|---|---|
| 7fe148df (v0.2.0) | 5.2, 4.7, 4.8 | 25.5, 9.1, 9.2 | 278, 15, 17.4 | 430, 412, 413 | 0.1, 0, 0 |
| 13f40072 | 4.6, 4.8, 4.9 | 8.1, 9.1, 9.0 | 14, 18.5, 16.1 | 411, 411, 413 | 0, 0, 0 |

No cost shows. The first run is the machine's first, which was not repeated. 13f40072 precedes the last few fixes, and 60 nodes were measured only [around stalls](shared-stalls.md).
