# Invalid and oversized input

## Problem

Message sizes were limited, but not what a message becomes. Each input below went to one node of three, and the figure is the
highest peak resident memory, from one run. The last column ran under `ulimit -d` of 2,000 MiB.

| Input | Before | After |
|---|---|---|
| A 32 MiB request of 16 million empty operations | 1,771 MiB, refused after 3.3 s | 104 MiB, refused after 0.2 s |
| A 64 MiB peer frame of 16 million empty messages | 3,207 MiB, accepted | 326 MiB, connection closed |
| 200 concurrent requests of 262,000 empty operations | Out of memory at 2,000 MiB | 487 MiB |
| One 240 KiB frame of 4,000 reads of 15 MiB each, never received | Out of memory at 2,000 MiB | 1,048 and 1,174 MiB in two runs |

## Decisions

**Count elements before decoding.** A walk over the wire format, guided by the descriptor, covers every method, present
or future. A message of up to 512 KiB cannot exceed the limit and is not walked, so transfers pay nothing. We guessed that this
was enough. The third row showed that it was not: admission now counts 128 bytes per list item, and only two large messages are
decoded at a time.

**Shed reads by their results.** Reserving the worst case at admission, 1 MiB per key, would allow 256 keys in flight. Instead a
loop stops reading after 128 MiB in one batch, and a coordinator drops large reads while it holds 128 MiB of partial
results. Two attempts failed:

- A budget of 64 MiB peaked at 800 MiB, but shed reads that the documented stream limit of 128 MiB accepts.
- Failing a shed scan was wrong. After 400 empty ranges, a scan's own window fetched 80 MiB and spent the budget, so each retry
  would fail too. A scan with rows now ends its page early.

Still unbounded: large gRPC messages that arrive or are received slowly, and the rows that open transactions have read.

**A checksum ends the transaction ID.** The ID ended with its record key, so one that was cut short still decoded. `GetOutcome`
would look under another key and answer *aborted* for a committed transfer. This came from reading the code, not from a fuzzer.

## Messages that decode

Two fuzz targets run a simulated cluster while its ranges split and move. One sends requests with plausible and extreme values
in every field; 1,289 seeds of 1,000 requests found nothing. The other changes one field of real peer messages.

| Change | Effect | Now |
|---|---|---|
| A Raft term of 0 or near 2^64, a wrong sender, a short context | Panics in the Raft library | Dropped |
| More versions than keys; a truncated scan without rows | Index out of range | Dropped |
| A failed condition on another key; a lock on the empty key | Panics | Handled |
| A timestamp of 2^64 − 1 | The clock wrapped around | Ignored by the clock |
| A handover offer that disagrees with the directory | A loop rerouted one call until it ran out of memory | 1,024 reroutes per batch |
| An entry that does not decode | Panic | Exit with an error |
| Another outcome for an implicitly committed transaction | Panic | Unchanged: an invariant is broken |

Followers could decode each entry on receipt and refuse a bad one. That would decode every transfer twice, against a fault that
frame checksums and TLS already exclude unless the leader itself is wrong.
