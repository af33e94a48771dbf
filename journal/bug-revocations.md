# A revoked collector certificate kept acting, and a recovery dropped revocations

Listed as `revocations` after bug-revoked-certificates-act.md. The third row was found by reading, while bug-stale-recovery.md was fixed.

| How it showed | Cause | Fix |
|---|---|---|
| An open stream of a revoked collector certificate stayed open. | The guard checked only the upgrade request. | It watches the connection twice a second, and closes it. |
| A member that returned with the certificate made it valid for everyone. | Any running member's certificate was exempt, since protocol 5 had accepted such revocations without enforcing them. | A revocation records that the certificate was unused. Such a one has no exemption, and its member counts as down. |
| After `--recover-catalog` on a stale survivor, a revoked agent was admitted again, although two collectors had the revocation. | They erased their catalogs. | A collector keeps every revocation that it has seen, and proposes those that the catalog lacks. |

**Options**, by reasoning. Enforcing every revocation would split a cluster that lists its own certificate, during the replacement of that. Checking the server's certificate in each TLS handshake would also stop Raft's appends to
such a member; it was not built, so that member still receives the catalog until it is removed.

**Tests.** `TestCollectorCertificateIsRevocableOnceNoMemberUsesIt` has the first two rows as further checks, and `TestRevocationThatARecoveryHasDiscardedReturnsWithACollectorThatHasIt` the third. All three failed before.

**Cost.** One timer for each stream between collectors with credentials, and the field `was_unused`. A member with the earlier file no longer works until it gets the new one.

**What remains.** A collector that reaches no peer cannot learn of a revocation. It could only refuse every agent, and running agents must keep uploading without a majority.
