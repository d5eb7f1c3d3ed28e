# From a restart to full speed

**Problem.** A restart built the [key filter](key-filter.md) from the whole key log on one thread: 47 to 106 s at 100 GB, and 7 to 18 minutes at 1 TB (extrapolated).

| Option | Result |
|---|---|
| No key filter, only those of the tables | An absent key tests 14 filters with 1% of false positives each, so a transfer reads about one more block. Not built |
| Store the filter in rows | Each merge of the metadata would rewrite gigabytes |
| A file that identifies itself by its sequence number | A file that outlives a restored store would hide keys, which breaks idempotency keys |
| **A file whose digests are a row of the store, and the later part of the key log** | Built. Any doubt about the file only costs time |

Saving at every H new hashes costs the filter's size per H, and a restart adds up to H hashes. H is the filter's bytes divided by 16. For a ledger, with a hash per 78 stored bytes, that adds 0.2 to the write
amplification, and at 100 GB a restart reads 2.5 GB and adds up to 160 million hashes. Four threads do both. A store below about 5 GB saves nothing.

**Catching up.** The leader's export for a restarted follower read every table of the group to find the recent versions: 650 MB for 4.8 MB on an 18 GB store. It now passes the tables' timestamp bounds
to Pebble as a filter. In the test of that, with one new run above nine old ones, it reads a tenth of the store. It was not timed on a large store.

A crash can lose the last sequence numbers of the key log, and a flush that reused one below the file's would never be added. A store therefore continues above the file's number.
