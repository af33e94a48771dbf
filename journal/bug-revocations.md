# A revoked collector certificate kept acting, and a recovery dropped revocations

Listed as `revocations` after bug-revoked-certificates-act.md. The third row was found by reading, while bug-stale-recovery.md was fixed.

| How it showed | Cause | Fix |
|---|---|---|
| An open stream of a revoked collector certificate stayed open. | The guard checked only the upgrade request. | It watches the connection twice a second, and closes it. |
| A member that returned with the certificate made it valid for everyone. | Any running member's certificate was exempt, since protocol 5 had accepted such revocations without enforcing them. | A revocation records that the certificate was unused. Such a one has no exemption, and its member counts as down. |
| After `--recover-catalog` on a stale survivor, a revoked agent was admitted again, although two collectors had the revocation. | They erased their catalogs. | A collector keeps every revocation that it has seen, and proposes those that the catalog lacks. |
| After a partition, but not after a restart, that member still received the catalog, and its acknowledgements counted. | Only heartbeats checked the certificate of a server. | Every handshake and every response between collectors does. |
| Behind a cut link, a centre took a revoked agent's uploads, although the tiebreaker had the revocation. An independent tester (a model) of the operator's tools found it as `operator-revoked-agent-uploads-during-link-cut`. | It asked only collectors. | A tiebreaker serves its revocations too. |

**Options**, by reasoning. Enforcing every revocation would split a cluster that lists its own certificate, during the replacement of that.

**Tests.** `TestCollectorCertificateIsRevocableOnceNoMemberUsesIt` has the first two rows as further checks, and `TestRevocationThatARecoveryHasDiscardedReturnsWithACollectorThatHasIt` the third. `TestMemberWithARevokedCertificateReceivesNoCatalogAfterAPartition` has the fourth, and `TestCentreBehindACutLinkLearnsARevocationFromTheTiebreaker` the fifth. All failed before.

**Cost.** One timer for each stream between collectors with credentials, and the field `was_unused`. A member with the earlier file no longer works or votes until it gets the new one. A connection that is older than the revocation can carry one more batch of the log.

**What remains.** A collector that reaches no peer cannot learn of a revocation. It could only refuse every agent, and running agents must keep uploading without a majority.
