# A gRPC health check from an unlisted address made answers partial (bug 13.2)

Found by an independent tester (a model) of field use: `field-grpc-health-probe-makes-partial`. The same probe over HTTP/1.1 left the answer complete.

## Cause

Any HTTP/2 frame on a `grpc` port counted as an application message, even the preface.

## Fix

As for HTTP/1.1, only a call that may be described counts: one with a described path, or with a path that the packet does not name. DATA counts too if it is longer than a health response, since an old stream has nothing else.
Other frames no longer use up the four payloads that are inspected for each flow. Narrowing `RecognizePayload` itself was not done, since a tile with only a handshake would then be diagnosed as another protocol.
A list of exempt services, as the case suggests, would have missed other probes.

`TestOnlyADescribedGRPCCallFromAnUnlistedAddressIsACause` fails without the fix. The case and its control hold.

## A monitor that keeps its connection

**Found by** an independent tester (a model) of the codecs (`codecs-persistent-grpc-health-check-makes-partial`). A connection names the method only once, and every later call counted.

A call without a name now counts by its messages: unless the request is empty or names a described service, and the response has at most two bytes. Searching the first call of the connection was not built, since a monitor
keeps that for days. Two rows of the same test failed before, and the case holds.

**Cost.** A described call with such messages, from an unlisted address, is diagnosed only where it names its method.

## What remains

A check of a service name that the `.proto` files lack still counts. The checks of a listed host are decoded as calls of an uncertain method, which lowers confidences.
