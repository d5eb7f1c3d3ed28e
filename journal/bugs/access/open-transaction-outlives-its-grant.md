# An open transaction committed after its grant was removed

**Found by** a model that wrote none of the code, reading the access checks at 17f167f2. The test below then showed it on servers.

**Symptom and cause.** Each step is checked alone, and a commit step repeats no key. A transaction could therefore write a removed prefix until its deadline.

**Fix.** A name's grant keeps its pointer while its keys are unchanged. Each stream remembers the pointer from a transaction's first step, and refuses the commit with `CONFLICT` if it differs. The retry presents every key again.

**Cost.** Adding a prefix also makes that name's open transactions retry once.

**Test.** `TestOpenTransactionDoesNotCommitAfterItsGrantWasRemoved`.
