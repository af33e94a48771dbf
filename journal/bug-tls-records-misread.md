# `opaque` misread the records of TLS 1.3, slow closes and Fast Open

Found by an independent tester (a model) of the clients and connectors, with Node.js, the JDK, nginx, asyncio, PostgreSQL and Redis. The scripts are `tests/cases/clients-*`.

| Case | How it showed | Cause |
|---|---|---|
| `tls-tickets-after-request-are-reply` | 57 of 57 replies were the tickets. | Any later bytes of the client passed for a request between the two tickets. The fix of bug 13.4 had added that rule. |
| `java-tls13-close-is-failure` | A healthy server was `refusing` at 0.98. | Alerts and Finished were recognized only without padding. |
| `tls-hello-retry-hides-hang` | Half of the hung calls had a reply. | Finished was sought only directly after a ChangeCipherSpec. |
| `tls-close-notify-timeout-is-aborted` | A caller's timeout was `aborted`. | Only FINs ordered the closes. |
| `postgresql-slow-close-is-failure` | Each Terminate was an abort. | A side had to close within 5 ms. |
| `opaque-fast-open-drops-replies` | Half of the replies were absent. | The acknowledgement number of a SYN was used. |

## Fix

`opaque/handshake.go` reads the handshake once, before any call is listed. It follows the client's clear records through a HelloRetryRequest. The cipher suite gives the size of Finished, and so each side's padding.
If the handshake is out of reach, or a side has joined its flight in one record, final records of 40 bytes are alerts if their sender closes within 1 s and they are two. One suffices if it gets no response and the handshake is known to be of TLS 1.3.

| The server's first record after the handshake | Reading |
|---|---|
| It acknowledges no request, or more of its size follow before a new request. | Tickets, in any number. Those of OpenSSL may differ by a cipher block. |
| More bytes follow it before a new request, within `--max-activation`. | A ticket. |
| The server is the JDK, or it has resumed a session and the size does not exclude a ticket of OpenSSL. | A ticket, unless the client calls again or closes at once. |
| None of these. | A reply with both outcomes, unless the client calls again or closes at once. |

A request whose writes only the tickets separate is one call. A side that answers a `close_notify` is not the first to close.
Terminate and COM_QUIT end their session if the server closes within 1 s. Within TLS 1.3, so does a command of their size, if the server sends an alert or the client closes first within 50 ms, and the previous command had another size.
A PROXY header and PostgreSQL's CancelRequest, two leads of the tester, are skipped by their signatures.

## Wrong guesses

- I first applied an inferred padding to the whole stream. A protocol whose messages all have 18 bytes then lost every one, so it now holds only for the final records.
- I limited the replay before an unprompted burst to four earlier bursts. Four slow tickets and the handshake are five: 4 of the generated connections failed.
- My first commit could panic on an alert in two segments, and on a sole record whose end the tap missed. Both are rows of the table test now. 60,000 generated connections with lost, cut and altered packets then gave no panic.
- I took two padded alerts to acknowledge the same bytes. In a recording of two JDKs they cross, and a reset can replace the FIN.
- Another independent tester (a model), of the fixes, found three regressions of my first commit, `tests/cases/batch-*`. A message of 11 bytes under TLS 1.2 has a record of 40 bytes too, and passed for a padded alert: a last reply was `aborted`, and a hung call vanished.
  And any command of at most 6 bytes vanished if its server died within 1 s. Both rules now need positive evidence, and seven more rows fail without that.
  The price is that the sole alert of the JDK's `SSLEngine`, long after the handshake, is a message again, as before this fix; `isUndecidable` now names those connections.
- The second tester also showed, as before this fix, that a response in two equal records from a server without tickets was lost (`batch-equal-records-are-tickets`). Records under 55 bytes are no tickets now, nor are equal ones after which the client closes at once, unless their size fits OpenSSL. Two rows fail without that.

## Tests

`TestGeneratedTLSConnectionHasExactlyItsCallsAndReplies` draws 4,000 connections (seeds from 110000) over padding, hash, retry, compatibility mode, resumption, client certificates, joined flights, 0 to 4 tickets and their timing,
three endings, the order of the FINs, the start of the capture, the tap and the tile grid. Those that `isUndecidable` names are an [expected failure](second-readings-of-final-fixes.md). Of the others, before the fix, and without the late starts, 3,326 were misread; now none is.
It also found that a server's flight in a later tile than the ClientHello was a reply without a call. Eight new rows of `TestOpaqueTellsControlDataFromMessages` and `TestOpaqueCallInASYNHasItsReply` fail without the fix; four more rows are the look-alikes.

I also recorded 44 calls, 4 of them hung, for each of 20 pairs: Node.js, the JDK with and without keep-alive, and Go as clients; Node.js, the JDK's `SSLSocket` and `HttpsServer`, and Go with and without a certificate request as servers.
Before the fix at least 16 pairs had an invented or lost step, or a ticket as a reply; now none has. With 3% of the packets removed from each tap, no outcome was wrong, but one of the 880 calls had its ticket as its reply, since both taps had missed a ChangeCipherSpec, and three were absent from the steps.
Three of the recordings are in `TestLaterCaptureOfARealClientGivesTheSameOutcomesOrADoubt`. It excuses the first 120 ms of a cut JDK recording instead of 20 ms, since such a handshake takes that long.
The control of `tls-tickets-after-request-are-reply` failed in 2 of 5 runs at a load average of 75. The capture that was kept is decoded correctly; one call came 35 ms after its trigger, against 0.5 ms in the profile, and the solver left it unmodeled at 0.5.
At load averages over 100, that case and the Java case failed alike in 5 runs. The three captures that were kept have exactly the programs' calls and replies.

## Not fixed

Two writes of one request that are over 5 ms apart, as under Nagle's algorithm, give the packets of two pipelined commands. They stay two calls that share a reply, with both outcomes.

The second tester also found that a caller which times out within a slow response is blamed (`opaque-slow-response`), as before this fix: the first burst is the whole reply. No fix was attempted.
One would set `BodyDelay` and `IsBodyUnfinished` as `http1` does, but a response has no length here, so the tile of every reply would await the next call or the close.

## Cost

A tile with a sole first record, after which both sides are silent, waits up to `--max-activation` instead of 1 s. One with an unanswered command of at most 6 bytes, or a last record of 40 bytes, waits up to 1 s.
If a server without tickets pauses after the first record of its first response, the reply has the time of the second. Padding to blocks, or at random, is not recognized. In three alternating runs on a busy machine, decoding a recording with a handshake for each call took 26 to 35% more processor time; for a long connection the difference was within the noise.
