# A gRPC health check from an unlisted address made answers partial (bug 13.2)

Found by an independent tester (a model) of field use: `field-grpc-health-probe-makes-partial`. The same probe over HTTP/1.1 left the answer complete.

## Cause

Any HTTP/2 frame on a `grpc` port counted as an application message, even the preface.

## Fix

As for HTTP/1.1, only a call that may be described counts: one with a described path, or with a path that the packet does not name. DATA counts too if it is longer than a health response, since an old stream has nothing else.
Other frames no longer use up the four payloads that are inspected for each flow. Narrowing `RecognizePayload` itself was not done, since a tile with only a handshake would then be diagnosed as another protocol.
A list of exempt services, as the case suggests, would have missed other probes.

`TestOnlyADescribedGRPCCallFromAnUnlistedAddressIsACause` fails without the fix. The case and its control hold.

## What remains

A monitor that keeps its connection names the method only once. Its later checks look like any call with an empty request, so its address must be listed.
