# An ID committed after the definite PERMISSION_DENIED

**Found by** the model that fixed [the same gap for the element limit](id-commits-after-element-limit-error.md).

**Symptom.** A commit with a reader's certificate got a definite error, and its ID then committed with a writer's. In the other order, an ID that had committed was
reported as not committed. A re-sent commit can meet that when its certificate is replaced.

**Cause.** The frontend refused the request before any coordinator saw its ID, because a reader must not abort transactions.

**Fix.** The denial goes to the coordinator. That rejects an unused ID of its own from then on, and the error stays definite. For an ID that has run, or is another node's, the error is
`AMBIGUOUS`, and nothing is aborted. Of a denied gRPC message, only the ID is decoded.

**Rejected without a trial.** With a code that is never definite, a program with the wrong certificate would repeat `GetOutcome`, which is denied too.

**Other refusals before the coordinator** were read and need no change: each submits a rejection of the ID, rolls its transaction back, or has a code that is not definite.

**Test.** `TestPermissionDeniedIsDefiniteForItsTransactionID` failed before the fix, in both orders and for all three calls.

**Cost.** A reader who knows an ID before its first use can make that attempt fail. Its denied IDs take memory until their deadlines.
