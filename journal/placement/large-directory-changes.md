# The timeout of a large directory change

Every 256th change of the directory is a full one. With 18,000 range keys of 4,000 bytes it has 72 MB, which is within the limit
of 96 MiB. A split that caused such a change failed with `UNAVAILABLE` after the fixed timeout of 3 s, in 4 of 7 runs. The error permits
a retry, and the next split succeeded. No test of the suite sends a full change of that size through real nodes.

Three nodes on one machine of 32 cores, with a load average of about 21, in alternating runs:

| Build | Seconds for that split |
|---|---|
| bde6184 | 2.17, 2.41, 1.90 |
| bde6184 without transparent huge pages | 2.10, 2.43, 2.01 |
| 2f20fb1 with a longer timeout | 3.42, 2.91, 3.14 |

About 40% of the CPU samples of both builds are `memmove`: each hop, log and store copies the change. I guessed that the heap's lost huge pages
made it slower, which the second row refutes. With `GOGC=100`, 1 of 3 runs still failed.

| Option | Result |
|---|---|
| A longer timeout for all changes | Not built. It delays the error of every small change when the system group is unavailable |
| Send a full change in pieces | Not built. It needs a new command, for keys far longer than usual ones |
| Add 50 ns per byte to the timeout | Chosen. The largest change gets 5 s more, and a usual one microseconds. 7 of 7 runs passed |

## The change was sent about ten times

A log of every message above 20 MB showed the cause. A change needs three: the request and two appends. Both builds sent 9 to 24. Each copy blocks a loop for
hundreds of milliseconds, so the proposer suspected the leaseholder and sent the request again, directly and through a relay. Each of those got the whole change back as its response,
and every copy caused further suspicions. The count varies from run to run, and the time with it.

The router now waits for the 50 ns per byte before it repeats a call without a redirect or a lost connection, and the response omits a change that the proposer has.
Three nodes in one process on an idle virtual machine of 8 cores, in alternating runs:

| Build | Messages of 72 MB | Seconds for that split |
|---|---|---|
| bde6184 | 11, 11, 11, 16 | All four failed at the timeout of 3 s |
| Before | 12, 14, 12, 16 | 3.6, 5.6, 3.3, 5.1 |
| After | 5, 3, 4 | 3.2, 3.3, 3.2 |

So bde6184 is not faster here. The remaining copies still delay heartbeats. Only a change in pieces would end that.
