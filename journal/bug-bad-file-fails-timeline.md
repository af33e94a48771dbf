# A bad file of an unrelated host failed a timeline

**Found by** an independent tester (a model), on the clients.

**How it showed.** `timeline` with an absolute window exited with status 2 for a file that it does not need.

**Cause.** The command read the extent of every host, which only a search and a relative window use.

**Fix.** It reads them only for a relative window.

**Test.** `TestBadFileFailsOnlyTheTimelinesThatDependOnIt`.

**Unchanged.** The tester's script also expects `explain --around 14:14:07` to pass. The date of that time comes from the end of the
latest capture, which may be the bad one, so the query depends on the file. The manual now says so.

**Left (`bad-file`).** The timeline of a component that pauses still fails, because the component is then sought on every host. 8d4a7d08 replaced the
test's single request with traffic without a pause, which avoided that case, and a second reader objected. The test has the original case again, as an expected failure.
