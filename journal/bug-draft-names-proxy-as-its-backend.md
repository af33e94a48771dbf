# `model draft` described nginx as an instance of its backend

**Found by** an independent tester (a model) of the clients and connectors: `clients-draft-names-proxy-as-its-backend`.

**How it showed.** The line had no `# GUESS`. All 100 traces lacked the upstream call at 0.99, and all 10 failures blamed the proxy's host.

**Cause.** A listener got the class whose spans handle its requests, and any other class on its host was made the sender of the forwarded ones.

**Fix.** `draft/proxy.go`: a listener is a proxy, marked as a guess and with its upstream servers as peers, if its host sends each profiled type that it receives, about as often, no class on that host sends those,
and the chain ends at a server. The types alone would take a replica beside a client for a proxy. With other counts the class stays, and is marked. gRPC calls are not counted, so their types decide.
The script now gives 100 whole traces and 10 right causes, all at 0.99.

**Test.** `TestListenerThatForwardsItsRequestsIsAProxy`. The script failed before; the test needs fields that the fix adds.

**Left.** A proxy that rewrites paths, or whose upstream server is on its own host, is not recognized.
