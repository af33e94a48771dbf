# Spans of common libraries gave wrong models

Independent testers (models) of field use, connectors and clients found these with the real programs. Each case and its control hold
after the fix. The tests are in `internal/model/learn/profile/libraries_test.go`, and failed before it.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `clients-zipkin-remote-address-ignored` | Calls to an untraced depot went to the timetable | `remoteEndpoint`'s address was dropped, and the fallback identified a receiver by the span name, which is `get` for every request | The socket address is read in the spellings of Zipkin, Jaeger (also as an integer) and OpenTelemetry. The fallback includes the matched request type. |
| `clients-shared-reply-name-not-found-in-spans` | The hidden type `GetTrain reply` replaced `Success` | "Listed after the call" walked the distinct types, where a name appears only at its first entry | It walks the entries (`ListEntryTypes`). |
| `field-grpc-status-of-outer-span-ignored` | `NotFound` was learned as `OK`, and the caller blamed at 1.0 | Only the innermost client span was read, and an HTTP span has 200 for any gRPC status | The last HTTP span that carries the call takes the method, status and error of the gRPC span. |
| `field-grpc-plugin-spans-invent-unknown-status` | Every failure was `Unknown` | The status is only in the error description | It is read there, for spans of described methods. `Sent.`, `Attempt.` and `Recv.` names match their method, and an attempt is a client span. |
| `field-pool-spans-give-false-mismatch` | Two calls in the rule, one on the wire | Every client span to an opaque server was a call | See below. |
| `field-pipeline-spans-become-several-calls` | Three calls in the rule, one on the wire | The same | See below. |
| `connectors-millisecond-spans-give-false-mismatch` | A median of 16 ns for 400 µs; 300 of 320 healthy traces were doubted | Truncated starts were taken as exact | See below. |

Only the chosen designs were built. The alternatives were rejected by argument, not by measurement.

## Addresses

Using the socket address like a URL's host would lose the failed calls: a refused connection has no `remoteEndpoint`, and a dead replica
has an address that no server span shows. So a receiver is recorded under both the socket address and the name with the request type.
The deployment's listener at the address outranks the name.

## Pools

The case suggests ignoring every span without a statement if others have one. The first fix did that, except for names of commands such
as `commit`. An independent tester (a model) showed that this was a regression: `inputs-connect-span-dropped-splits-traces` has a real
login in a span `pg.connect`, and gave 80 traces for 40 requests. A missing statement is no evidence that nothing was sent. Now a span is
dropped only on positive evidence: it is named like taking a connection from a pool, succeeds, has no operation and no client span
within it, and is shorter than every operation on that receiver. Both cases hold. In reverse, query spans within another client span
now count one by one.

## Pipelines

The case suggests merging spans that overlap and end together. Parallel queries on a pool do that too, and ioredis truncates starts, so
its ends are off by up to 1 ms. Durations are exact, and those of one round trip vary together. Each call site is judged over the whole
profile: the median absolute deviation of the differences must be under half that of the durations, and the median difference under half
the median duration.

The first fix merged all spans of such a site, on the wrong guess that calls on separate connections have independent durations. An
independent tester (a model) refuted that with a real Redis, in `inputs-parallel-queries-learned-as-one-call`: simultaneous calls share
the server's load, and every trace lost one of its two calls. The spans of the two situations are equal, but their captures are not. So
every second activation of such a site is now merged, the rule learns both forms, and the solver takes the one that the captures show.
Both cases hold, the pipeline with requests 3 ms apart. The unit test's expectation changed with this: half of the traces have one call.

Allowing both forms has a price, which that tester showed in `inputs-parallel-queries-lose-confidence`: with one branch optional, two
equal parallel calls are no longer interchangeable, and their traces fell from confidence 1 to 0.55. So it is limited to the spans that
can be a pipeline: Redis commands whose instrumentation scope is a client with one shared connection, or is absent. Other servers and
pooled clients are learned as in the release. Parallel Redis calls without a scope still pay that price, and batches of SQL statements
with a span for each remain several calls.

### `span-details`

A span with `db.operation.batch.size` or `pgx.batch.size` is now one call, whatever it holds (two rows of `TestSpansOfLibraries`, which failed before; no real driver was run). The rest has expected failures in
`profile/known_issues_test.go`. A batch without such a span, and Redis calls of an unnamed client, have the same spans as parallel calls and as a pipeline; the attempts are above. A failure without any status
would need an outcome that matches every failure, which the model lacks. That was not attempted.

## Truncated starts

The time that a span spends outside its children is exact, and the mean of each reported gap is unbiased. So each activation's idle
time is divided in proportion to the mean gaps of the activations with the same span names, within the ±1 ms that its own times allow.
The tenth with the most idle time is left out of the means; that selection does not depend on the truncation. A mean is at least its
standard error, so a small profile gives an even division and not zero. Across hosts, the queue wait is bounded by the exact network
time, so the truncation no longer counts as a wait.

The test draws medians from 0.2 to 3.3 ms with seeds 0 to 7, none of them tuned on, with the server on the same or another host and
with either resolution. All 96 medians are within 25%. Before, the first delay had a median of 0 or 1,000 µs.

The first fix let 1 ms explain an overlap of any two spans, so one truncating service put the short parallel calls of an exact one in
sequence. An independent tester (a model) probed that in `inputs-exact-parallel-spans-are-serialized`. An overlap is now explained only
by the errors of its own two spans.

Limits: the gaps of one activation are proportional, so their spread is understated, by √n for n equal independent gaps. Of a handler
with parallel calls, only the first gap is estimated.

## Cost

Only `model build` and `model draft` do more, and the estimate runs only if a service truncates its starts. No format changes. A model
must be rebuilt to gain from these fixes.

**Later.** A failed gRPC span without any status was learned as `Unknown`, so hidden replies stated a status that nothing showed. It is now the type `Error`, which stands for any failure
(`TestFailedGRPCSpanWithoutAStatusGetsNone`, an expected failure before). A captured status is still not matched with that step, and counts as unprofiled.
