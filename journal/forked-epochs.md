# Keeping both captures of a cloned agent

**Problem** (`cloned-agent`; [earlier attempts](bug-upload-identity.md)). If a clone's segments arrived first, only the first conflicting batch became partial. The original then
rejected its own backlog without telling the cluster, spooled as a standby, and discarded packets once `rejected/` was full.

| Option | Result |
|---|---|
| The process with packets displaces the idle one | Tried earlier: one ARP frame lets a clone displace a quiet original. |
| Only empty segments are partial after a conflict | Not built: the same frame defeats it. |
| Everything after the first conflict is partial | Not built: a revert to an old snapshot would make all held time since then partial. |
| Merge both captures at each read | Not built: it invents a tap that never existed. |
| The rejected process forks its epoch, and both captures are stored | Chosen. |

A fork shares the low 48 bits of its id, so neither the spool nor the upload has a new field, and a restarted agent stays recognizable. A backlog disputes only the batches in which it has an unserved
packet. A live upload also disputes the owner's future, so a steady rival costs no catalog command. That ends at the rival's watermark after 10 s of silence. `epoch prefer` keeps the record, so that a wrong
choice loses nothing.

**Tests.** `TestCloneOfARunningAgentReplacesNoPackets` was an expected failure. `TestCloneOfADisconnectedAgentReplacesNoPackets`, `TestDisputeEndsWhenItsRivalStops` and
`TestDisplacedAgentDeliversEverySegmentUnderAFork` cover the fork. No real machine was cloned.

**Limits.** An agent that has not reached any collector leaves no evidence, so its clone's capture is complete until it does. A fork that is down for over 5 minutes returns under an unrelated epoch, as an ordinary standby.
