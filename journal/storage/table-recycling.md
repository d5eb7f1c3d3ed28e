# Table recycling

## Problem

From 3eef402 to e58cde6 the store renamed obsolete tables and overwrote them to create new ones, because freeing 32 MiB stalled
a disk mounted with `discard` for 10 ms. It had three faults:

| Fault | Cause |
|---|---|
| A backup's hard link, or a copy in progress, was truncated or overwritten | The link count was checked once, and a link or a descriptor can appear at any later time |
| Live tables were destroyed on a file system with a constant link count | Pebble ingests by linking and then removing the staged name, so the staged table looked like a spare |
| A lost write could give a wrong answer instead of a checksum error | A block's checksum covers its bytes, not its file or offset. Rows of one size give the same block offsets in every table, so the old table's block is valid there. A new file has zeros instead, which fail the checksum |

The third was established from Pebble's block format and was not reproduced. The tests missed the first two because they linked a
table only before its removal, and ran only on a file system that counts links.

## Options

| Option | Result |
|---|---|
| Never recycle a staged table, and check the link count again before each truncation | Leaves a race with `link`, open descriptors and the lost write |
| Also zero a spare before its reuse | Doubles the writes, and leaves the race |
| **Unlink obsolete tables** | Chosen |

Recycling never showed a gain of its own: [store-stalls.md](store-stalls.md) has it only in a row that cost 5 µs per transfer.
`TestRemovedTablesKeepTheirContent` fails at e58cde6 on both kinds of file system.
