# The end of a term left pending Decides unanswered

**Found by** a model that wrote none of the code, by reading it.

**Symptom.** A leaseholder that lost its lease redirected every pending request except a Decide, whose caller had to wait until it re-sent the request by itself.

**Cause.** The responses to Decides are in a list of their own, which `RedirectCallers` omitted.

**Fix.** It redirects those too. A Decide may be delivered any number of times.

**Test.** `TestEndOfTermRedirectsAnUnappliedDecide` fails without the fix.
