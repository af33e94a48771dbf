# HTTP failures and replies were hidden, and an empty body was named malformed (bugs 14.5 and 14.7)

Found by independent testers (models) of field inputs and of unseen applications. Each test is in `decode/hidden_http_test.go`, and failed before its fix. All five cases hold.

| Case | Cause | Fix |
|---|---|---|
| `field-h2c-upgrade-hides-requests` | Status 101 was the reply, and the rest of the connection a tunnel without calls. | A 101 for HTTP/2 or TLS is no reply, and each tile with bytes of that connection states a cause. A WebSocket stays complete. |
| `field-json-charset-hides-failure` | The charset was ignored, so the value matched no failure value. Deflate with a type other than JSON was dropped silently too. | A declared charset is converted, unless the body is valid UTF-8, since servers declare ISO-8859-1 by default. Deflate is read. Invalid text in a field with failure values is named. |
| `field-empty-chunked-json-body-makes-partial` | The test for an empty body counted the chunk framing. A body of one number counted as cut, and a byte order mark within gzip as invalid. | The decoded content decides. |
| `unseen-reply-after-minutes-is-unanswered` | The replay's horizon was a constant, although its comment said otherwise. | `Session.GetHorizon`, for `http1` and `grpc`. |
| `unseen-undelivered-reply-tail-blames-caller` | At the caller's tap, a reset beyond the known end of a chunked response was no cut. | It is one, unless the caller has acknowledged further bytes. |

The last case suggests the fix without that condition. A tap that only missed the last chunk would then invent an abort, so the test has both situations.
Testing only the length of the decoded document, as the third case suggests, would take a corrupt gzip stream for an empty body; the test has that too.

My first version took any number at the end of a body for whole. An existing test showed that `{"route": 3` then has a field whose digits may be cut.

## `clients-truncated-json-without-length-is-success`

Found by an independent tester (a model) of the clients. JSON that broke off in a response without a length counted as unfinished even after the FIN, and nothing reported that.
The server's first FIN now ends such a body, so it is malformed. Test: `TestJSONThatBreaksOffAtTheCloseIsNamed`.

## Left

I did not decode HTTP/2 after an upgrade, which would be a new codec. *known-52* is unchanged: until a reply after `--max-activation` comes, its packets equal those of a callee that hangs.
