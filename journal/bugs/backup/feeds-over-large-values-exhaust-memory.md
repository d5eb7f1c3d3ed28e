# Feeds over large values exhausted the memory of nodes

**Found by** a model that wrote none of the code, testing the limits of load and faults.

## Symptom

32 consumers read 300 values of 1 MiB from 120 groups on three nodes with `--memory-bytes` of 1 GiB. A node passed 2 GiB
within 10 s, and no feed had delivered a transaction.

## Cause

A page has at least one change, whatever size was requested. Each feed read all groups at once and kept each page, so it
held 120 MiB before its first transaction. No budget counted the pages or the reads.

## Fix

The feeds of a node have equal shares of 64 MiB and of 64 reads, and read the groups with the lowest position first. Over
its share, a feed discards the buffer that it needs last, and keeps the timestamp of its first change. The other groups
advance up to that timestamp. The next transaction is never discarded, so a feed always advances. No message has changed.

With that alone, the peak was 532 MiB, but still no feed delivered within 30 s. A profile showed each read decompressing
the large values of the node's other groups. A passed row now counts by its size toward the limit of a read, and the reader
seeks after a large one.

The same run then had a peak of 503 MiB, and delivered 5,754 of 9,600 transactions in 30 s on three shared cores.

Two designs were rejected without a trial. One queue of credit for all feeds lets a consumer that has stopped reading hold
the credit of the others. A result with only the timestamp and size of a large change needs a cluster version.

## Cost and limits

A discarded value is read again. A feed has at most 32 reads in progress, and 2 on a node with 32 feeds, so its lag grows
with the number of groups. A feed that is blocked on its consumer shrinks to a smaller share only when it continues. Each
page with a part of the next transaction may end with one large value of a later transaction.

## Test

`TestFeedOverLargeValuesDeliversEachChangeWithinItsShareOfTheBudget` exceeds the share without the discards.
`TestChangePageEndsAfterFewLargeValuesOfOtherSpans` passes all rows without the weights.
