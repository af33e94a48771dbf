# Cut responses counted as successes, and calls had wrong outcomes (bug 6.4)

Found by independent testers (models) of the engine, field inputs, the known issues and the clients.

| How it showed | Fix |
|---|---|
| Success after an RST in a body without a length, after a half-close, after an earlier HEAD, or when the RST preceded a retransmission | Each is `aborted`. The last needs a repeated acknowledgement of only a part of the response, since an RST may simply overtake the final one |
| Success when the callee stalled in a body and the caller gave up | No reply, if the body has a length and had stalled for 100 ms. A caller that closes at once did not want the body |
| Success for a body cut after 45 s, or an event stream reset after 1 s | A body with a length is followed while it progresses; an event stream for 4 s |
| `unanswered` after a slow upload, a partial status line, an RST with a text, or a binary RST after 6 s | The close reads back to the request, as far as `--max-activation`; the text of an RST is no payload |
| A gap for a binary reply that the close cut | The call is `aborted` |
| `aborted` by an RST with an old sequence number, or for a CONNECT with a transfer coding | Such an RST is ignored; a tunnel has no body |
| A connection vanished if its client port was a lower described port | The deployment's listening port decides the roles |

- **Cause.** Each rule looked at one kind of close, in the tiles that happened to be read.
- **Tests.** The cases of `TestHTTPFramingOfOrdinaryVariants`, `TestFailedConnectionsBecomeEventsAtBothTaps` and `TestBinaryMessagesThatEndLate`, each with a tile boundary at several
  packets; `TestHTTPBodiesDoNotDependOnTheTileGrid`; the field inputs. `field_test.go` now joins an outcome to its step with `!`, as the inputs write it.
- **Cost.** A window with a response that ends with its connection is complete only at that close.
- **Left.** A reply after `--max-activation` has no call (`TestResponseAfterTheLongestActivationHasItsCall`, expected to fail): until it comes, its packets
  equal those of a callee that hangs, so no answer could be final. A query at 41 s sees the same bytes for a callee that answers at 45 s and for one that never does, and a complete
  answer must not change later. The outcome states only that no reply came within that time, and the reply is a trace of its own, of a low confidence. The same test shows that a longer `--max-activation` pairs them.
