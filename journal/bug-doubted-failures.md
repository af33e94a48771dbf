# Doubts about gRPC and opaque calls hid outages and invented failures

Found by an independent tester (a model), who attacked the fixes of the codecs. All five were regressions of those fixes:
`codecs-hung-redis-is-no-incident`, `codecs-restarted-udp-service-is-no-incident`, `codecs-go-tls-successes-selected-as-failures`,
`codecs-cancelled-grpc-stream-is-failure` and `codecs-grpc-stream-statuses-swapped`. No seeds were tuned on, and processor time was not measured.
Each test below was seen to fail without its fix.

## A hung Redis was no incident

After 233 timeouts of a 30-byte `GET`, `incidents` was empty. Any short opaque call could be one-way, and incidents counted no possible failure.

A server that has read a one-way command also reads the client's FIN, and closes. A hung one does not. The ledger now marks a call whose callee
has not closed within 1 s of its caller (`IsCloseIgnored`), and such a call needs a reply. The case has 235 failed requests again, as in the release.
I rejected counting failures at 0.7, without building it: a pool that closes its connections after `COM_STMT_CLOSE` gives exactly those.

Still open: short calls whose clients never close, and a hung server that does close at a FIN. Tests: `TestCloseIsIgnoredUnlessTheCalleeClosesPromptly`, and rows of `verdict/optional_test.go`.

## A restarted UDP service was no incident

Restarted numbers prove nothing about the silence before them, so each call is rightly `unanswered` at 0.99. Incidents dropped it all the same.
They now count every failure from 0.99 on, the level that the product calls confident: 42 failed requests instead of none. Test: `TestRestartedDatagramServiceIsAnIncident`.

## Healthy TLS calls between Go programs were selected as failures

Two causes. The first record after the handshake was a possible ticket, although the ClientHello lacked `psk_key_exchange_modes`; it is now read.
And the callee's view, which has no run that resumes, decided alone in `--failures` and `search`. For an unfinished reply, both now yield to the caller's tap.
That also covers HTTP feeds. Tests: `TestCallerThatResumesOverrulesTheDoubtOfItsCallee`, and two rows of `TestOpaqueTellsControlDataFromMessages`.

## A stream that its client cancels after 20 ms was a certain failure

A silence of 10 ms before a cancellation counted as a hang, even long before the deadline. With a known deadline, the response header is now the reply until that.
I expected this to be enough, but it fixed only the first 5 of 40 calls: Node's constant `grpc-timeout` is an index from the second call on, and later tiles lack its value.
Without a known deadline, a silence must now last 100 ms to pass for the client's timer. Both sides of that limit state both outcomes, so it only chooses the more probable one.
With a pause of 200 ms, the calls have no reply, and neither an incident nor a failure was reported.

A hang before a known deadline would then have been a certain `OK` if the caller failed within 500 ms, since that counted as a resumption. A failure message no longer shows
that an unfinished reply was enough. Tests: two rows of `TestCancelledGRPCStreamHasNoReplyIfItHangsOrExpires`, and `TestOnlyASuccessOfItsRequestShowsThatAnUnfinishedReplyWasEnough`.

## While most streams failed, the statuses were swapped

Of two unnamed statuses, the more frequent one was `OK`, with squared odds. 80% of failures and 20% give the same counts, so the odds are now the plain ratio.
That alone would leave the successes as `Error` at 0.8. The age of the table entry does not help either: in this case the failure came first.
A failure cuts a stream short, though. If the minority has the longer streams, the two hints conflict, and it is `OK` at 0.5. Test: `TestSuccessfulGRPCStreamIsNoFailureAtAnyFailureShare`.

`TestLaterCaptureGivesTheSameGRPCOutcomeOrADoubt` expected `Error` for a minority with two messages among streams with one. That is the capture of this case, so the test asked
for more than it holds. That row now also accepts a doubt of exactly 0.5; the new test requires `Error` for up to 30% of shorter streams.

Cost: near a failure on an old connection, successful streams have about their share as `type_confidence`. Still open: equally long streams of which most fail are swapped, at a confidence of that share.

## A changed expectation

The row `MayStayOpen, IsAbandoned` of `verdict/optional_test.go` had gone from `unanswered` to no outcome. The old value would make every cancelled watch a failure, so it stays.
Each row now states its exact candidates, and two new ones require a certain `unanswered` for an abandoned stream: if its callee ignores the close, and if a request awaits it.
