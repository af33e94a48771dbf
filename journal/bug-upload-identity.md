# Bug 2.4: uploads name neither their cluster nor their process

**Found by** independent testers (models) of the operator's tools and of the known issues.

**How it showed.** A second cluster at a reused address acknowledged an agent's segments. An agent on a copied spool replaced the host's packets with its own silence.

**Cause.** An agent adopted any roster. The epoch id was the only identity of an uploader.

**Fix.** An uploader is bound to one cluster id, which it keeps in the spool directory and sends with each upload. It changes only if no known address responds for that
cluster and most respond for another. A new collector joins the cluster of most of its contacts.

Before a restarted agent sends a new segment of its spool's epoch, it asks whether the epoch has gone beyond that spool. If not, the catalog records it as the writer, and other processes are refused beyond that point. If so, it
starts a new epoch, which falls under the rules of a takeover. A collector also refuses a second capture of an instant of a live epoch. A new epoch at every start would be simpler, but no agent could then restart without a majority.

**Tests.** `TestSecondClusterGetsNoUpload`, `TestNewCollectorJoinsTheClusterOfMostAddresses`, `TestAgentFollowsAClusterThatWasCreatedAnew`, `TestOnlyOneProcessContinuesAnEpoch`,
`TestAgentOnACopiedSpoolStartsANewEpoch`.

**Cost.** One request and one commit at each restart of an agent. What an agent on a copied spool captures before a collector responds goes to `rejected/`. The file `cluster.json` in the spool.

**Recovered segments.** An independent tester (a model) suspected that they skip this check, and one of the operator's tools showed it on real processes. A process on a copied spool captures without an uplink, and the next one
sends that as backlog. A collector that had joined since lacked the originals, so it stored and served those segments. The first collector now asks all responsive ones for a conflict before it writes a
recovered segment (`TestRecoveredSegmentsOfACopiedSpoolReachNoNewCollector`). That costs one request to each collector for each such batch. A mark in the spool was rejected: if its removal is lost, an intact spool passes for a copy.
Where the original agent has not uploaded yet, the first stored segment stays, as between any two agents of one host.

**Left.** Agents of earlier releases send neither id. Two copies that start in the same instant without a catalog majority are told apart only by their first conflict.

## A memory clone of a running agent

- **How it showed.** The clone has the same process id. If its empty segment came first, that tile was complete and empty, and the original became a standby for good. If both segments shared
  a write, both were acknowledged.
- **Cause.** A conflict was recorded nowhere, and only the order of arrival decided it. Writes of one key were not ordered.
- **Fix.** A holder orders the writes of each key. If a process's own segment with packets conflicts, the catalog records that time as repeated, so it is `not_understood`.
- **Attempt that failed.** The process with packets also displaced an idle one. An independent tester (a model) of that change showed that a clone then displaces a quiet original with one ARP frame,
  and every later answer is complete and empty. Both situations give the same requests, so the displacement was undone (`TestLateCloneDoesNotDisplaceAnIdleAgent`).
- **Tests.** `TestCloneOfARunningAgentReplacesNoPackets` and `TestSimultaneousSegmentsOfClonesAreNotBothAcknowledged` fail without the fix.
  `TestRejectedEmptySegmentOfACloneChangesNothing` and `TestCloneFromAnOldSnapshotDoesNotDisplaceAnIdleAgent` cover the converse.
- **Cost.** A catalog command of protocol 3. The conflicting tile can turn from complete to partial, and its rejection needs a catalog majority.
- **Left** (`cloned-agent`). Until the original's first conflicting upload, the cluster gets the same requests as from one agent on an idle host (`TestCloneOfADisconnectedAgentReplacesNoPackets`,
  an expected failure). After it, nothing says which is the original, and the first stays, as between any two agents of one name.

## A revert to a memory snapshot

A regression of the fix above, found by a model that read it.

- **How it showed.** In a test, an agent sealed the tile of its snapshot again, with the first of its two packets. That held, complete tile became `not_understood` for good.
- **Cause.** Any rejected segment with packets counted as a loss.
- **Fix.** No conflict is recorded if a read returns each of those packets with the same time and bytes. That costs a read for each conflicting segment, up to the first loss of a batch.
- **Test.** `TestRevertedAgentChangesNoStoredPacket` failed before. No real machine was reverted.
- **Left.** A new packet under the old clock is one that the cluster lacks, and a disconnected original sends the same request. Its tile is `not_understood`, as it is if the read fails. The stored packets are served.
