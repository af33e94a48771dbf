# `TestHealthyShortConnectionsGiveNoFinding` failed now and then

**Found by** a developer (a model), in 5 of 14 runs on a busy machine.

**Cause.** The test sets `tcp_max_tw_buckets` to 0. The kernel then at times drops a socket in FIN-WAIT-2, and answers the peer's FIN with an RST; the capture of a failing run
shows that. `search` lists every reset, as documented, so the test expected the wrong thing.

**Fix.** The test counts the RST segments of its capture, and allows those findings and no other. Without an RST it still requires none. Its workload is unchanged.

One RST gave two findings; see `bug-search-omits-failures.md`. The test now requires one finding for each distinct RST.
