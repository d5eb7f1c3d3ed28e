# Two-pass copies of two killed nodes lost a commit

**Found by** a model that wrote none of the code, which ran an open case of [disk-moves.md](../../replication/disk-moves.md) on real processes.

## Symptom

A first pass copied the active segments of a and b. Both acknowledged a commit and were killed within 10 ms. The second pass skipped the segments, whose size
and modification second were unchanged. On other machines, both copies started, confirmed each other and returned the old balance.

## Cause

`log/END` got an entry at most every 10 ms, on another goroutine. Only a word in the original machine's shared memory covered the rest.

## Fix

Each sync appends its entry before it reports its result, so every acknowledged batch changes the marker's size. The timer and the second shared word are gone.
A long marker is replaced in the background, and syncs append to both files until the rename. Before, the old file was removed first, so a kill could leave none.

This had been rejected because an append can wait for the file system's journal. But `io_submit` updates the segment's modification time on the same loop, and can wait for it too.

Refusing every copy of a killed node was the alternative. It would also refuse complete copies, and needs a flag with which the loss returns.

## Tests

`TestCopyWithAnOutdatedSegmentIsRejectedAtEveryOpen` runs no background task between the last sync and the kill, and fails without the fix. The simulation's disk moves
to other machines also use delays from 100 µs, where they had at least 30 ms.

The finder's script waits for a commit during which `log/END` does not grow. None exists, so it ends with a failed set-up. A copy of it that proceeds after 100 such
attempts exits with 1 at dec039d and with 0 after the fix: both copies are rejected by name. With `--checksum`, it reads the commit.

## Cost

One write of 28 bytes to the page cache per sync.

## Not covered

Two consistent older copies, whose markers are outdated too, still confirm each other [on other machines](two-outdated-disks-confirm-each-other.md). They equal a correct move of two nodes, and are two lost replicas of one group.
