# A paused node starts a commit without an ID late

**Open.** Found by a model that wrote none of the code, testing the confirmation of such commits by pings.

**Symptom.** A node got SIGSTOP under commits without IDs. A read after two timeouts missed their keys, and some existed after SIGCONT. All six runs showed it, within 8 to 24 pauses.

**Cause.** `confirmCall` returns the remaining timeout as a duration, which the node adds to a later reading of its clock. A pause between the two moves the deadline.

**Attempt.** A build that created the ID before the pings had no late commit in 165 pauses. It was incomplete, because it turned definite errors into `AMBIGUOUS`.
Untried: pass the absolute deadline to the node, and refuse the commit if that has passed once the ID exists.

**Test.** `TestPauseAfterAConfirmationDoesNotExtendTheTimeout` is an expected failure.
