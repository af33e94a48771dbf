# TCP keep-alive probes measured a wrong clock offset

**Found by** an independent tester (a model) of the clients and connectors (`clients-keepalive-probes-mislead-skew`).

**How it showed.** Node's pooled connections send a probe each second. With a clock 0.75 to 1.2 s off and no loss, `complete` answers had 4 to 6 gaps in 120 requests, and some traces lacked their call.

**Cause.** A packet was an anchor if each tap held it once within three tiles. Successive probes and their acknowledgements have equal numbers, so the join measured the skew modulo 1 s.

**Fix.** `link.mayBePeriodic` excludes a probe of 0 or 1 bytes, its acknowledgement, and an empty segment that neither tap shows in an exchange.

| Option | Outcome |
|---|---|
| Compare TCP timestamps or IP ids | Not built: a `Segment` has 32 bytes and no room, and Windows sends no timestamps |
| Accept an empty segment only after captured content | Not built: it also drops the anchors of a tap that missed that content |
| Only exclude probes | The dense traffic of the test passed. With a request every 2.5 s, three tiles of probes used up the search for the clock, and missed exchanges were not recovered |
| Such tiles do not count as attempts | One of 15 variants still failed: a probe of one byte is a run, and `CompareRuns` took it for agreement |
| That run decides nothing | Chosen |

**Test.** `TestKeepAliveProbesChangeNoAnswerUnderSkew`, which failed without each of the three parts. The case holds.

**Cost.** Tiles whose runs agree are compared as before, unless a run has one byte. On a link with only probes, the search for the clock reads the host's own tiles for up to 32 s, as it reads summaries on a silent link.
