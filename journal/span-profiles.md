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
