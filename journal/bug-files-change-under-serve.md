# Bug 4.5: files that changed under a running server gave stale or empty results

**Found by** independent testers (models) of the agent, of queries, and of the pages.

**How it showed.** After `editcap -t 3` had replaced a file, `serve` answered complete with no request, and its search kept the old findings.

**Cause.** Chunks were read by offset without any check, and `serve` opened the directory once.

**Fix.** Each chunk has a checksum, so every reader, `agent --read` included, gets the indexed bytes or an error. Before each API request,
`serve` compares the states of the model and the capture files, and opens them again if they differ. Files that only grow are reloaded at
most once a minute, since an index of a running tcpdump would otherwise never finish; their new time is `not_captured` meanwhile.

**Tests.** `TestReplacedFileIsAnErrorAndAGrownOneIsNot`, `TestServeFollowsChangedCaptureFiles`.

**Cost.** A hash of every byte that is indexed or read, and a `stat` of every file for each request.

An independent tester (a model) of this fix found that one unused entry turned the detection off, and that a larger replacement passed for
growth. The directory is now walked by `stat` alone, growth must keep both ends of the earlier content, and a new file reloads at once. A model
from a pipe is kept across reloads.
