# A cluster that was restored with a revoked certificate could not replace it

Found by an independent tester (a model) of restores and revocations, as a regression of bug-revocations.md.

**How it showed.** The first collector that restarted with the current `collector.pem` locked out all others, and stayed unready.

**Cause.** The restored revocation had `WasUnused`, which was true of the lost cluster, but not of the new one.

**Fix.** The leader clears `WasUnused` of a revocation that it restores if a running member has that certificate.

**Options**, by reasoning. Clearing it for every restored revocation would weaken those of certificates that no member has. Refusing to restore with a revoked certificate would delay the restore.

**Test.** `TestClusterThatWasRestoredWithARevokedCertificateReplacesItOneCollectorAtATime` failed before.

**Cost.** In that cluster and its successors the revocation stays like one of protocol 5: the certificate may read heartbeats, and a member that returns with it makes it valid until it is replaced there.
