# Revoked certificates still changed and uploaded

**Found by** an independent tester (a model) of the operator's tools. The tests are in `collector/revocation_test.go`, and each failed before.

## `operator-revoked-admin-finishes-change`

A change was authorized once, before its body. A slow request published a model 15 s after its revocation.

Buffering the body first would have read up to 64 MiB before a route's own limit refuses it. Cancelling the context leaves a window of one polling interval, and a leader applies a command whatever its context.
`Catalog.Propose` therefore calls the request's authorizer before each attempt, and every handler confirms the catalog after its body. An upload is checked at each read of its body.

## `operator-revoked-agent-uploads-via-failed-disk`

A collector that could not append to its catalog never saw the revocation, and stored the agent's uploads on its peers.

Sending the serial number with each copy would change the hot path's format, and leave status and metrics open. Refusing all uploads there would cost availability.
Revocations only accumulate, so they need no consensus to be read: a collector whose catalog is unconfirmed for 3 s asks its peers for theirs, twice a second. A healthy one sends nothing.

## `operator-revoke-serial-of-collector`

The guard skipped every collector certificate, so `revoke --serial` of an earlier one succeeded and did nothing.

Enforcing all such revocations could split a cluster whose catalog already lists a certificate in use. The collectors now learn each other's serial numbers from the TLS handshake of the heartbeats, which also works for an earlier release.
A certificate in use cannot be revoked, and any other is refused on every route but the heartbeat. That exception lets two members find each other after a restart.

**Remaining.** A stream between collectors that is already open is not closed. A member that was down, and returns with the revoked certificate, makes it valid again.

**Cost.** While any certificate is revoked, one lookup for each read of an upload's body. Not measured.

## `voters-revoked-collector-certificate-stays-accepted`

**Found by** an independent tester (a model) of the fix above. A collector died during the replacement of `collector.pem`. `revoke` exited 0, and two of four collectors still took holds with the earlier file.

**Cause.** Each process remembered the last certificate of a member that was down, and one that had started later knew none. So the collectors disagreed about whether it was in use, until that member was removed.

**Fix.** Only a member that is up uses a certificate, which every collector can observe. Storing the serial numbers in the catalog would also make them agree, but would keep the file of a stolen machine valid; it was not built.
The case `its last user stays down` of `TestCollectorCertificateIsRevocableOnceNoMemberUsesIt` failed before. **Cost.** None.
