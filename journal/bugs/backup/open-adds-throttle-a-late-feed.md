# An open transaction with many adds throttled a late feed

**Found by** a model that wrote none of the code, testing the limits of load and faults.

## Symptom

One open transaction had added to 5,000 accounts and a fee account. Beside 2,000 transfers/s, a consumer that started 4 s
behind got 120 transactions per second, and was 17 s behind after 14 s.

## Cause

The sums behind a pending add are deltas in memory. Each counter got an equal share of a page's 2,730 sums, which was one.
The second delta of the fee account therefore ended each page.

## Fix

A page ends at the timestamp of the delta number 2,730 among all counters, and includes that whole transaction. The same
consumer then had a lag of 0.14 s after 2 s.

## Cost

A read passes the deltas of each counter twice.

## Test

`TestChangeQueryGetsOnePieceOfSumsHoweverManyCountersHaveDeltas` got one transaction per page before the fix.
