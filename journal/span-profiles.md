# Learning from spans

## Problem

One test run of a real program gave 68% exact traces from OTLP and 78% from JSON lines. A span is not a message: a server span starts after
a queue, ends after work that follows the reply, and a failed client span may have had no reply. Ten small inputs showed lost or misread formats.

## Decisions

| mechanism | options | choice |
|---|---|---|
| Queue wait | A quantile of the transit in a sliding window needs many messages and a window size. | The lower envelope of all transits of a route under 100 ppm of drift: two linear passes, no offset estimate. The excess beyond the jitter moves into the handler, capped by the call's own network time so that a clock step is no wait. |
| Reply time | Estimating the clock offset fails if every call of a route has work after its reply. | The reply moves only if the server span outlasts the client's, and stays an upper bound: alignment may put it before later steps of a static handler. |
| Late server span | It used to mean a timeout. | Only the client span decides whether a reply arrived. |
| Added branch | The branch mined from two outliers parsed all activations better than the static one. | It is tried only if the others fail (`HasFallback`), and takes its timeouts from all activations and from the structure. |

The first version put a moved reply a constant 20 µs before the next message, which gave that step a histogram of one bin. It now takes a quarter of the gap.

Hidden types had no fields from spans at all, because only the protocol's types were searched. That was not on the list, and is needed for locks.

## Result

`examples/routes`, one recording (seed 1, used for tuning), with the solver of the same hour:

| model | stated-cause, JSON lines / spans | exact, JSON lines / spans |
|---|---|---|
| With structure | 98.6 / 98.6 | 97.8 / 97.8 |
| Mined | 96.6 / 98.1 | 97.6 / 97.0 |

The mechanisms were not measured apart on this application; each has a minimal reproduction as a test. Without structure, an event that follows the
reply within one network time is mined before it or beside it, since the spans do not order them.

## Detailed rules: the mapping of spans, as of `5f4e611e`

| spans | messages |
|---|---|
| A client span and its server descendant | A call and its reply. |
| A client span with several server spans | One call for each attempt. If they overlap, parallel calls and a warning. Attempts on several hosts are ordered by the clock offsets that the client's other calls show, or else by their outcomes; if neither decides and the clocks differ, there is a warning. |
| A producer span and a consumer that is its child or links to it | An event. |
| A root server or consumer span, or a root client span of a class that runs only on uncaptured hosts | A message from outside. |
| A root client span with `component=proxy` and a URL, as at an Envoy ingress | A call from outside. |
| Any other root span | The timer `timer:SPAN-NAME`. Its period allows for sampling if an OTLP span's `tracestate` states a threshold. |
| A server span directly under another service's | A call, moved into its parent if their clocks differ. |
| A client or producer span without a receiver span | A message to where the sender's others to that address arrived, else to the service in `peer.service`, `service.peer.name`, `server.address` or `net.peer.name`, else to the deployment's listener at the address; otherwise ignored with a warning. |
| A failed client span that shows no reply | A timeout or an abort, by its error text without URLs, and its duration. A connect timeout counts as an abort. |
| A failed client span with an HTTP status below 400 | The same if its error text names a timeout or a lost connection, since the body was incomplete. Otherwise the reply of that status. |
| An internal span | None; its children belong to the enclosing activation. |
| A span whose parent is absent | A warning. It belongs to the enclosing receiver span of its process, if there is one. |
| A span that is its own parent | A root. Longer cycles are ignored with a warning. |
| A service whose spans all start at whole milliseconds | Calls that overlap by less than 1 ms are in sequence if their handler is long enough, with a warning. |
| A span that ends before it starts | A warning. It ends with its children. |

A server span starts after any queue and ends after any work that follows the reply, so both times are corrected from the client span.

Names are compared by their letters and digits in lower case, so `/geo.Geo/Nearby` is `GeoGeoNearby`. The first match applies:

| result | sources |
|---|---|
| component and class | `kilntrace.component` or `kilntrace.class` on the span, so that one tracer provider can serve several components; the enclosing span's, unless this one is a receiver; the same attributes of the resource; the service name; the attribute `component` or the tracer's name. Each is read as a class or component of the deployment. |
| host | `kilntrace.host` or `host.name`. |
| call or event type | The attribute `kilntrace.type`; the HTTP method and URL, against the `http1` messages on the span's port, or else on those of the receiver's class; the receiver's span name; the sender's; `rpc.method`; the last word of the span name. Any other name is a hidden type. |
| reply type | The attribute `kilntrace.reply` (exact); the HTTP status, which gives a warning if no reply has it; the status of a `grpc` call; a reply named like the call plus `Reply`, `Response`, `Result`, `Ok`, `Error`, `Failed` or `Failure`, or listed after the call, preferring one whose name ends with the gRPC status, and then one whose `failure` equals the error status of either span. |
| field | HTTP path and query values; the attribute `kilntrace.field.NAME`; a recorded HTTP header; the attribute `NAME`. A hidden type also takes integer attributes without a dot in their name. |
