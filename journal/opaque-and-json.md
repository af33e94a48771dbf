# Opaque protocols and JSON bodies

## Problem

Calls to Redis were no steps, and one TLS link made every answer partial. A lock could be keyed only by a URL or a header.

## Boundaries of opaque messages

Both taps must find the same boundaries, since a message is identified by its first sequence number.

| Option | Result |
|---|---|
| A message for each turn, by acknowledgement numbers alone | Equal at both taps. But all requests on a shared connection to a hung server are one call, so the other runs lack theirs. |
| A message for each write (PSH) | A request whose header and body are two writes becomes two calls in healthy traffic. |
| A turn, split at a pause of over 5 ms between writes | Chosen. The taps can disagree only if such a pause is within their jitter of 5 ms, or a segment of a later write is retransmitted. |

TLS record headers are read, although no content is. Otherwise a handshake is one or two calls that no span has, a close notice is an unanswered call, and the
tickets of OpenSSL answer the first request of a hung server. `TestOpaqueExchangesDoNotDependOnTheTileGridOrTheTap` has each case.

## Result

`tests/protocols/testdata/opaque` is a recording of Redis 7.0, PostgreSQL 15 and nginx with TLS 1.3 behind a Go service with connection pools. Its profile has no timeout and no
dead server. With 8 requests in each of 7 faults (each server stopped, each killed, and PostgreSQL cut off by a packet filter), 56 of 56 causes are the call to that server, and the
answer is `complete`. The test run was recorded three times with these random arrivals, with the same result. Its clients are a few lines of Go each, not the usual libraries.

## What failed

- The first recording had a request exactly every 37 ms. Of 24 causes in the hangs, 11 were wrong, at a confidence of 0.25 to 0.5: the search for unprofiled timeouts took each
  request's call for a retry of the one before, since opaque calls have no field that tells them apart. The main recording has random arrivals.
  A call without fields that promptly follows its own cause is now no sample of a retry, which gives 19 of 24 instead of 13 (`TestPeriodicCallsToAHungServerAreNoRetries`).
  For calls with fields too, it lowered `slow-dependency` from spans by 3 of 800 causes (`signalling`, seeds 101 to 108).
  The other five (`periodic-calls`, an expected failure) lie at the ends of a hang, where too few failures show its timeout.
- A wrong guess for it was that the handshake delays the first call of a connection too much. Adding the connection's age to the uncertainty of that call changed no
  result, also with a new TLS connection for each call, and was removed.

## JSON

One pass of `jsontext` finds all pointers of a message, skips other values, and stops at the last field. The body is awaited only while a field is missing.
