# The agent omits connections that share the local port of an upload

**Found by** an independent tester (a model) of the operator's tools. A regression of the fix of bug 4.4.

**How it showed.** An application server listened on the collectors' port number. 6 of 15,000 connections to it were absent from covered segments without a drop count.

**Cause.** Uploads were identified by their local address and remote port, since the host may translate the remote address. Linux gives one local port to connections with different destinations, and closed sockets stayed in the list.

**Fix.** The uploader binds its port, which Linux then gives to no other connection. A closed socket matches only the remote address that its frames had while it was open.

**Test.** `TestClosedUploadExcludesOnlyItsOwnFrames` failed before. `TestNoOtherConnectionGetsTheLocalPortOfAnUpload` fails without the binding. The tester's script now has all 149,998 packets. Its control and `agent-captures-own-uploads` pass.

**A regression**, found by the author of that fix (a model). A translated upload that closed before the agent had read any of its frames, within about 100 ms, was captured. The agent tested
whether the socket was open when it read the frame. It now compares the frame's time with that of the close. `TestTranslatedUploadIsExcludedIfItClosesBeforeItsFramesAreRead` failed before.
