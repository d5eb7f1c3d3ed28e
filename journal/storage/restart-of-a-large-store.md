# From a restart to full speed

**Problem.** A restart built the [key filter](key-filter.md) from the whole key log on one thread: 47 to 106 s at 100 GB, and 7 to 18 minutes at 1 TB (extrapolated).

| Option | Result |
|---|---|
| No key filter, only those of the tables | An absent key tests 14 filters with 1% of false positives each, so a transfer reads about one more block. Not built |
| Store the filter in rows | Each merge of the metadata would rewrite gigabytes |
| A file that identifies itself by its sequence number | A file that outlives a restored store would hide keys, which breaks idempotency keys |
| **A file whose digests are a row of the store, and the later part of the key log** | Built. Any doubt about the file only costs time |

Saving at every H new hashes costs the filter's size per H, and a restart adds up to H hashes. H is the filter's bytes divided by 16. For a ledger, with a hash per 78 stored bytes, that adds 0.2 to the write
amplification, and at 100 GB a restart reads 2.6 to 3.7 GB and adds up to 160 to 230 million hashes. Four threads do both. A store below about 5 GB saves nothing.

| Seconds to the key filter | Before | After |
|---|--:|--:|
| 100 GB, extrapolated from a scaled store | 47 | 8 |
| 1 TB, the same | 407 | 62 |
| A real filter of 3.7 GB and 234 million hashes, from a cold disk, on four shared cores | | 8.4, 8.9 |
| A real node of 6 GB, from the start of its process | | 1.5 |

With four threads, the targets of 5 and 15 s are missed. The load now takes three quarters of the cores, up to 16. The real filter of 3.7 GB then took 4.5 s, in one run on another,
quiet machine of 32 cores, so the threads' own share of that gain is unknown. The filter of 1 TB was not timed again.

**Catching up.** The leader's export for a restarted follower read every table of the group to find the recent versions: 650 MB for 4.8 MB on an 18 GB store. It now passes the tables' timestamp bounds
to Pebble as a filter. In the test of that, with one new run above nine old ones, it reads a tenth of the store. It was not timed on a large store.

A crash can lose the last sequence numbers of the key log, and a flush that reused one below the file's would never be added. A store therefore continues above the file's number.
