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

**Left.** Agents of earlier releases send neither id. Two copies that start in the same instant without a catalog majority are told apart only by their first conflict. A clone of a running machine's memory has the same process id. Its empty segment equals that of the original on an idle host, and
is served if it comes first (`TestCloneOfARunningAgentReplacesNoPackets`, an expected failure).
