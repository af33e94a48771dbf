# A bad file of an unrelated host failed a timeline

**Found by** an independent tester (a model), on the clients.

**How it showed.** `timeline` with an absolute window exited with status 2 for a file that it does not need.

**Cause.** The command read the extent of every host, which only a search and a relative window use.

**Fix.** It reads them only for a relative window.

**Test.** `TestBadFileFailsOnlyTheTimelinesThatDependOnIt`.

**Unchanged.** The tester's script also expects `explain --around 14:14:07` to pass. The date of that time comes from the end of the
latest capture, which may be the bad one, so the query depends on the file. The manual now says so.

**A component that pauses.** Its timeline still failed, because it is then sought on every host. A second reader found that the test had come to avoid this case.
Such a query needs the coverage only of the hosts of the component and its peers, so the scan of any other host now treats that host's own bad file as absent (`ignoreUnneededBadFile`).
`explain --component` had the same mistake. The test has both, which failed before, and a bad file of a peer, which still gives exit status 2.

**Cost.** A stay on an unlisted host that only the bad file shows is omitted, as with an absent file (known issue 8.6).
