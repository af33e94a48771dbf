# Bug 4.2: a transient fault stopped the agent, or its backlog, for good

**Found by** independent testers (models) of the operator's tools and of the agent.

| how it showed | cause | fix | test |
|---|---|---|---|
| An interface that was absent for 2 s, a crash, or a port in use ended with status 2, which the units do not restart | These were input errors, and Go's status for a panic is 2 | They exit 1 (`input.ClassifySystemError`), and a crash ends with SIGABRT | `TestTapSurvivesLinkDownAndReportsRemoval`, `TestAddressInUseIsNoBadInput` |
| An agent that got new credentials before the collectors exited 2 | The first request for the roster returned a certificate error as permanent | A live agent spools through it. A collector reports its own mismatch with a peer as 503, not 400 | `TestLiveAgentSpoolsWhileCertificatesDiffer` |
| One spool file with EIO blocked the backlog and the next start | The same entries were leased again, and `Open` returned the error | They wait aside and are tried every 10 s, so a transient error loses nothing. `Open` skips the file, and starts a new epoch if it was the newest | `TestUnreadableFileDelaysOnlyItsOwnSegments`, `TestOpenContinuesAfterAnUnreadableNewestFile` |
| A segment of 3 MB never passed a link of 1 Mbit/s | The hedge assumed 4 MB/s, so three copies shared the link, and each timed out | The hedge delay follows the measured link, and live segments hold at most 512 KiB | `TestHedgeDelayFollowsTheLink`, `TestLiveSegmentsFitASlowLink` |

`TestTapSurvivesLinkDownAndReportsRemoval` expected an input error for an absent interface, which was the bug; it now expects the opposite.

**Cost.** A mistyped interface exits 1, so its unit restarts every 2 s. A live agent with another cluster's credentials logs and spools
instead of exiting. A host above 2 MB/s has more and smaller segments.

**Left.** An import keeps segments of up to 3 MiB, so that a repeated one has the same ranges as under earlier releases. Such a segment
needs 1 Mbit/s to arrive within the 30 s of a request.
