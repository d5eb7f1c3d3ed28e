# A start of e58cde6 marked every upgraded store as lost

**Found by** a model that wrote none of the code, testing the operator's procedures at dec039d.

**Symptom.** After one rejected start of e58cde6, all nodes were log-only and no range served again, although all tables were intact.

**Cause.** e58cde6 compares table sizes before it reads the version, and does not know partly excised tables. It took them for
damage and created `store/ROWS_LOST`. dec039d trusted that file.

**Fix.** Earlier releases [stop before they open the store](old-binary-compaction-loses-rows-across-tiers.md). The upgrade to
format 5 examines an existing mark once, and removes it if both of these hold:

- Every table is intact, or its parity repairs it.
- No checkpoint was flushed under the mark. A marked store omits rows from its flushes, but the log keeps them until a checkpoint.
  It also writes no parity, so only the tables after the last one with parity can be from that time.

**Rejected.** "No flush under the mark" is simpler, but each start flushes the node's identity, so it would not help a cluster
that has already tried dec039d again. Modification times do not survive every copy.

**Limit.** A node that made a checkpoint while log-only stays log-only. So does one that was killed before its last checkpoint got parity.

**Cost.** The first start of a log-only node reads its tables until it finds a damaged one.

**Tests.** `TestLostRowsMarkOfAnEarlierReleaseStaysOnlyIfRowsAreLost`. The finder's script exits 0. So does a copy in which
dec039d and e58cde6 cause the outage, dec039d runs log-only on all nodes, and the new binary then starts.
