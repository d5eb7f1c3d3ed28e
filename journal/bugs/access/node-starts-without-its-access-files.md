# A node started without its grants or revocations

**Found by** a model that wrote none of the code, testing access control on real processes at 17f167f2.

**Symptom.** `grants.yaml` and `ca.crl` were links to a volume that was not mounted yet. The node started without a warning, and a revoked certificate overwrote a balance. A lost file or one named `grants.yml` had the same effect.

**Cause.** `os.ErrNotExist` from `Open` meant "not configured", and nothing remembered an earlier run.

**Fix.** `certs.ReadAccessFile` reads every file of the TLS directory, and reports a dangling link as an error. That also covers the Go client, `cert issue` and `cert revoke`. A node copies both files into its data directory, and refuses to start without one that it has a copy of, unless `NAME.disabled` exists.

**Rejected.** A flag, which would stay in the unit file and hide the next loss; a node refuses to start with both the file and its marker. Deleting the copy by hand, which a container without a shell cannot do. Starting on the copy, which may lack later revocations.

**Not covered.** A node with an empty data directory has no copy. The alert on differing checksums reports it. A full disk delays the copy instead of stopping the node.

**Tests.** `TestNodeStartsWithoutAnAccessFileOnlyOnRequest`, `TestNodeRefusesMisnamedAndTruncatedGrants`, `TestDanglingLinkIsNoAbsentRevocationList`.
