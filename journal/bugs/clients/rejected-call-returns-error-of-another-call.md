# A rejected call returned the error of another call

Found by a model that wrote none of the code, following up suspected wrong answers.

**Symptom.** During an outage, calls above `MaxConcurrentCalls` matched another payment's error type, or `context.Canceled`.

**Cause.** To name the outage, the rejection wrapped the latest failure of any call, with the wrappers that its transaction's body had added.

**Fix.** The tracker keeps only text, taken from the transaction's own failure. The rejection wraps `ErrUnavailable` alone. No other error of a call is shared in the client.

**Test.** `TestRejectionDuringAnOutageHasNoErrorOfAnotherCall` failed before. The finder's script passes. The fix has no cost outside an outage.
