# A first connection failed during a certificate renewal

**Found by** a model that wrote none of the code, testing the operator's tools and the clients.

**Symptom and cause.** It read the new key and the old certificate, with a sync between their renames.

**Fix.** `cert` writes both files before it renames either, and a first load waits for a matching pair.

**Test.** `TestLoadWaitsForTheCertificateOfARenewedKey` failed before.

**Cost.** A wrong key is reported after 0.5 s.
