# A backend that died within its response made the proxy the certain cause

**Found by** an independent tester (a model) of the clients and connectors (`propagated-abort-blames-proxy`). `170a731` has it.

**How it showed.** nginx had forwarded a header when its backend closed, so it closed its client's connection. The cause was the call to nginx, at 1.000 and without a candidate.

**Cause.** A call with an outcome is always its own origin, since no rule has a step that closes a connection.

**Fix** (`stitch/cause.go`). If a nested call was aborted at most 100 ms earlier, the confidence is halved, and the innermost such call is a candidate with the other half.
The stated cause stays: a handler that passes on an abort, and one that crashes on it, give the same packets.

**Test.** `TestAbortThatFollowsANestedAbortIsAnUncertainOrigin` failed before. The case and its control hold.
