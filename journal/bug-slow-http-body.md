# A slow HTTP body split its trace, and passed for a stall of its receiver

**Found by** an independent tester (a model) of the clients and connectors (`slow-request-body-splits-trace`, `stall-within-http-body-blames-receiver`). `170a731` has both.

**How it showed.** nginx reads a whole request before it calls its backend. If the body ended 50 ms after the header, that call and its failure were a trace of their own.
A pause within a body was stated, at 1.000, as a stall of the host that awaited it.

**Cause.** An event had only the time of its header.

**Fix.** A received message also has the delay of its body, up to 250 ms (`decode/http_body.go`). The solver lets the handler start anywhere in that time. A wait of which that delay can be the greater part is no stall.

**Tests.** `TestHandlerStartsAtTheHeaderOrAtTheEndOfTheBody` and `TestReceiverThatAwaitsABodyHasNotStalled` failed before. Both cases and their controls hold.

**Cost.** Eight bytes for each event in memory, and a new format of deltas.

**Left** (`slow-upload`, an expected failure in the first test). A handler that awaits a body for much longer still has its calls in another trace, and a confidence of at most 0.5 for its cause.
The solver keeps one time for each event, so a longer range is not searched. Dating the request at the end of its body would instead split the traces of every streaming proxy.
