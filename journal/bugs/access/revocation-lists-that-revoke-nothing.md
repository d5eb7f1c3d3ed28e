# Valid revocation lists revoked nothing

**Found by** a model that wrote none of the code, testing access control on real processes at 17f167f2. Another model found the issuer's encoding by reading `crypto/x509`.

**Symptom.** A revoked writer kept committing if the list had version 1, if its issuer had another string encoding, or while `tls.crt` was invalid. A version 1 list also prevented a restart.

**Cause.** `x509.ParseRevocationList` accepts only version 2. Issuers were compared as bytes. `Reload` accepted or refused all four files together.

**Fix.** One ASN.1 decoder reads both versions, and issuers are compared as decoded names. Delta and indirect lists, which are not their issuer's complete list, are refused. The list, the CAs and the key pair load independently. A running node keeps the list of a CA that the new file lacks, so a copy that has reached only the first list lifts nothing.

**Tests.** `TestListsOfOtherToolsRevokeOrAreRefused`, `TestInvalidFileBlocksNoOtherFile`, `TestCopyThatEndsBetweenTwoListsLiftsNoRevocation`.
