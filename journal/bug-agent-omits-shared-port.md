# The agent omits connections that share the local port of an upload

**Found by** an independent tester (a model) of the operator's tools. A regression of the fix of bug 4.4.

**How it showed.** An application server listened on the collectors' port number. 6 of 15,000 connections to it were absent from covered segments without a drop count.

**Cause.** Uploads were identified by their local address and remote port, since the host may translate the remote address. Linux gives one local port to connections with different destinations, and closed sockets stayed in the list.

**Fix.** The uploader binds its port, which Linux then gives to no other connection. A closed socket matches only the remote address that its frames had while it was open.

**Test.** `TestClosedUploadExcludesOnlyItsOwnFrames` failed before. The binding is covered only by the tester's script, which now has all 149,998 packets. Its control and `agent-captures-own-uploads` pass.

**Cost.** A translated upload that closes before the agent has read any of its frames is captured.
