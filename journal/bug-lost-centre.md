# After the loss of a centre, a new spool cannot take over a host

Listed as `lost-centre` since two centres exist. The agent spooled until an operator had removed the lost collectors, and dropped packets once its spool was full.

**Cause.** A takeover needs the previous epoch's watermark, and two silent collectors may hold both copies of a later segment. A lost centre looks like a cut link, behind which the previous agent may still be uploading.

**An attempt, in `b7a03530`, was undone.** If the silent collectors are exactly one zone beside a tiebreaker, a live epoch that began after the last known segment of the previous one takes over, from its own start. The earlier time keeps its owner.
The claim is recorded as unconfirmed. A collector that returns with segments of the previous epoch after that point records a dispute, so both captures are kept, reads are partial, and `epoch prefer` selects one.

| Option | Assessment, by reasoning |
|---|---|
| Trust the surviving centre's watermark, since an acknowledgement means a copy in each | It does not while the link is cut, so acknowledged packets would be hidden. |
| Let any live epoch take over | A standby agent would displace a healthy one at each cut. |
| Dispute by the watermark, without reading the index | An agent that has taken its host back would dispute the time in between. |

**Tests.** `TestNewSpoolTakesOverAHostAfterTheLossOfACentre` was an expected failure, and now also checks the standby and the centre's return. `TestTakeoverDuringACutDisputesWhatTheOtherCentreHasAcknowledged` failed before too. Neither ran on real processes.

**Cost.** If a second agent with the name of a running one starts during a cut, and the first reaches only the other centre, its capture is served as complete until the link returns. The claim has a new field under protocol 6.

**Left open by it.** A standby agent that ran beside the previous one, and an import into the previous agent's future, still wait for the centre or its removal.

**Why it was undone.** An independent tester (a model) of these changes made it hide acknowledged packets for good, in two ways: the cut-off centre returns after `--retention`, which deletes its segments before they are disputed (7 of 7 runs with a restart); or 16 further new spools push out the record of the claim (2 of 2). A patch for both worked, but the cost above would have stayed.
A wrong `complete` answer is worse than an agent that spools until an operator acts, so the bug is open again, with its expected failure.
