# A stalled opaque pipeline was no incident

`followup-stalled-opaque-pipeline-is-no-incident`, found by an independent tester (a model) who attacked the fixes of the codecs. It was a regression.
Redis paused for 3 s under two pipelining clients without a tap, and `incidents` was empty. With a write for each reply, no failure was listed at all.

The codec marked every reply to several calls as ambiguous, so the verdict took each late call for a probable one-way command. And it took the calls for
an upload whenever the server's first burst had fewer bytes than there were calls.

The codec now recognizes a backlog: at least three calls, of which the first has waited over 100 ms. Either the reply is the previous one's size times their number,
or a call has over 64 bytes and the reply does not look like that of an upload, which is short for its calls or follows the last block promptly. A short reply answers a backlog
if further bursts follow without a call, and those then answer the remaining calls. Replies to a backlog are not ambiguous, so the verdict's rules on lateness apply unchanged.
The two forms give `stalled` in three runs each, with 47 to 55 and 38 to 57 failed requests (the release: 50 to 62), and the control with 30.

I rejected two options without building them. Removing the verdict's rule makes a replica's acknowledgements timeouts again. Trusting only the last call before the reply
finds nothing, since a client that keeps sending has always sent it recently. My first version took a TLS alert after the reply to an upload for a further reply.

Tests: the three `backlog` rows of `TestOpaqueTellsControlDataFromMessages`, seen to fail without the fix, and two `upload` rows. The limits of 100 ms, 1 s and 4 bytes a reply
were chosen, not tuned, and no seeds were used. Processor time was not measured. A tile with a short shared reply waits up to 200 ms longer, and one that starts within a series of
short bursts of the server reads up to 1 s more history.

Still open, by reasoning and not measured: calls of at most 64 bytes whose replies vary in size stay doubted, as does about one in 16 such connections with longer calls, whose server resumes just
after a call. An upload with pauses beyond the timeout is taken for a backlog, as in the release, if its reply comes in several writes, or is slow and has 4 bytes for each block.
