# What the fixes after v0.1.1 cost the main job

The fixes added work to the commit path: the queues for conflicts and scans, the check of a transaction's grant, and the
feed's recording before a write. They also changed how merges are planned.

Three alternating runs of `parakv bench --local --rate 50000 --warmup 3s FLAGS` on a quiet machine with 32 cores compare
17f167f2 with a636937f. No transfer failed, and no check found a violation.

| Flags | Build | p50, ms | p99, ms | CPU per transfer, µs |
|---|---|--:|--:|--:|
| `--nodes 9 --duration 15s` | 17f167f2 | 6.4, 4.6, 4.6 | 17.9, 7.7, 8.8 | 441, 405, 405 |
| | a636937f | 4.7, 4.5, 4.7 | 8.6, 8.1, 9.3 | 408, 404, 408 |
| `--nodes 60 --duration 10s` | 17f167f2 | 14.5, 13.6, 13.3 | 27.4, 29.3, 26.4 | 461, 465, 467 |
| | a636937f | 13.8, 13.6, 13.6 | 31.0, 27.0, 27.0 | 465, 468, 471 |
| `--nodes 9 --duration 8s --mixed --memory-backed` | 17f167f2 | 5.2, 4.7, 5.0 | 13.6, 12.2, 12.8 | 409, 406, 408 |
| | a636937f | 4.7, 4.8, 4.7 | 12.8, 14.4, 12.3 | 408, 404, 408 |

The host withheld CPU time during the first run of 17f167f2. Otherwise the builds differ by no more than their own runs do.

These runs are too short for the larger merges, and have neither TLS, a feed nor a copy. So they do not show what the new
planning of merges costs a long run.
