# Compressing log entries, and writing table blocks without Pebble

This entry was reconstructed from the messages of three commits. Their runs were not kept, so it has no further figures.

| Commit | Change | Reason |
|---|---|---|
| 00a60de8 | The leader compresses each entry once | An entry's commands repeat parts of their keys, and the disk's bytes limit the sustained peak |
| e55db75f | Only entries of 8 KiB or more | Compressing all was the wrong guess: at 50,000 transfers/s on separate machines, the smaller ones cost 4% of a node's CPU |
| 65a1360c | The store encodes and compresses data blocks itself, in Pebble's format | Pebble's writer, and Snappy's search through incompressible values, took a tenth of a node's CPU |
