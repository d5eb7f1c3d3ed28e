# A node could not fetch the directory from a peer that it did not list

**Found by** a model that wrote none of the code, by reading. The simulation reproduced it.

**Symptom and cause.** A node kept an outdated directory while only a node that had joined during its absence was running. It had no address for that peer, so it sent no request.

**Fix.** The request uses the peer's own connection. While an abandonment is [not yet recorded](directory-history-branches-at-abandonment.md), such a peer's changes count only if they record it.

**Test.** `TestNodeFetchesTheDirectoryFromAPeerThatItDoesNotList` fails without the fix, which has no cost.
