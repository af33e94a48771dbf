# Decoding and loss recovery

## Problem

Any collector must give the same messages for a host and a time, whatever it decoded before, on connections that have been open
for days and in captures with holes. A decoder that keeps state from the start of a connection cannot do that.

## Decisions

An alternative without figures was not built. The measured accuracy is in
[protocols](../docs/protocols.md) and [loss](../docs/loss.md).

| Decision | Alternative | Reason | Cost |
|---|---|---|---|
| Decode each 250 ms tile as a pure function, and read other tiles only as far as a connection needs them | Reassemble from the SYN on | No dependence on cache state or query boundaries | Framing is found again for each tile, from 6 earlier segments; every backward search needs a limit |
| Recover packets from the peer's tap, then decode | Merge the decoded messages of both taps | One implementation for all codecs, and pairing by order sees the repaired stream | Peers exchange packets, not messages |
| After a miss, consult all peers around that time | Consult only the peer of the hole | A burst can take a whole exchange without leaving a hole | About 10 reads of a peer per tile in the 6-host `loss` scenario (1,479 for 150 tiles; `go test ./internal/observe -run Scenarios -v`) |
| A host below 1,000 packets/s always consults up to 128 peers | Only if it has at most 16 peers, below 1,500 packets/s | On a quiet host a burst leaves no sign. The alternative missed 7 of 26,281 steps (random application, `loss`, 100 hosts, rate 300, seed 3); this misses none | 169,000 reads of a peer there, instead of 44,000 |
| Pair HTTP responses by bounds from TCP acknowledgements | Count requests and responses | A count is wrong after a hole or a mid-stream start | A loss inside a pipelined batch can be ambiguous |
| Pair an SCI status by the confirmed sequence number of its PDU | Take the next status | An unsolicited status can cross a command on the wire | A status is described twice, as a reply and as an event |

## Wrong guesses

The end-to-end tests with nginx and the RaSTA recordings passed while each of these was wrong. Tests on generated packets found
them.

- **Only the first captured request bounds an HTTP response from above.** After a lost response, the first response of a
  pipelined batch went to a later request: 7 of 20 seeds failed. Applying the bound of every request gave 0 of 20.
- **Every earlier SCI status has answered a command.** One that crossed the command used it up, and the real reply became an
  event. A status now counts only against a command that it confirms.
- **If some packets match between two taps, the tiles are aligned.** At a clock difference of -400 ms only some did, and
  captured packets were recovered again: 731 recovered messages instead of 129. The comparison is now shifted by the
  measured offset.
- **A segment with earlier bytes ends the search for the first transmission.** That segment can be a retransmission itself, and
  the message was then decoded twice. Trusting six such segments still repeated a burst that crossed a tile boundary.
  The search now ends only if
  they are acknowledged, later bytes are not, and they start at least 10 ms before the tile; otherwise it goes back 1 s.
- **A magic and a described type at the start of a segment are a header.** Bytes of a body that resembled one hid the real message
  after them. Such a header is now rejected if its message covers a header of known type and components.

The last two made 29 of 60 random streams fail: 24 had duplicates, and 7 lacked a message. With both changes none fails, and the
answers for two simulated workloads are the same byte for byte.

## Detailed rules: the codecs, as of `5f4e611e`

A TCP message that no tap holds whole is a lost message.

The opaque bytes of a TCP message may hold other messages. Framing starts from the SYN, from a message that fills its segments exactly or ends
with a segment that is not full, from four successive writes over 500 ms that end with a message, or else from as far back as the longest message reaches. After a hole in a TCP stream, and in a capture that starts mid-stream, decoding resumes at the first header that has the
magic, a described type and known components, and whose length leads to two more plausible headers.

- Responses pair with requests by their order on the connection and by TCP acknowledgements, so a lost response does not shift
  the later ones. If a hole may hold several responses of a pipeline, those after it have a confidence of at most 0.8 until it drains. A 1xx response is not a reply, except 101, which completes an upgrade and counts as 200 unless it is listed.
  The work that continues after a caller timed out stays in its trace.
- A response that the server sends before a request arrives, such as 503 on a new connection, answers the next request. One that answers no
  request is left out: 408 on an idle connection, or an error for bytes that are not HTTP.
- A body that is shorter than its `Content-Length` ends where its sender starts a message in return to one of the other side.
- A chunked body that stays silent for `--max-activation` where a feed could be idle has the `outcome_candidates` `answered` and `unanswered`. Its content ranks them.
  A body whose media type declares a feed is a success, and any other silent body is `unanswered`.
- Start lines may have any spaces and tabs, and header fields may be folded. A response without a valid status line makes the answer `partial`, as does a connection whose sides answer each other in another protocol. An upgraded connection does not, if its history holds the upgrade or it has WebSocket frames.
- If both ports of a connection are described, the server is the only end at which a component lists the port. Otherwise the SYN or the start lines decide.
- A message has the time of its header, since a receiver may act before the body has arrived. A handler can also start while the body arrives, or at its end, up to `--max-activation` later. A wait for a body is no `stall`. A call is a `timeout` if its caller sends nothing for 50 ms after a successful header, and until 90% of a modeled timeout, and then fails before the captured end of the body, unless its run has an inferred failure or a later inferred call.

| Body | Result |
|---|---|
| It lacks the value, has `null`, an object or an array there, or is no JSON and does not claim to be | The field is absent. |
| Its `Content-Type` has `json`, and it is malformed before the last field; or its first 1 MiB lacks a field | The answer is `partial`. |
| Every tap missed a part before the field | The field is absent. If it has `failure_values`, the message is a gap. |

- Equal field names link steps, although spans hold no fields. Messages in gzip or deflate are read; those in other encodings have no fields.
- A call that either side cancels, as at its deadline, is `unanswered` or a `timeout`. A stream that the server resets, or that GOAWAY excludes, is `aborted`.
- A streamed response that is cancelled, or that outlasts `--max-activation`, has the reply `OK` at its header.
- After a refused connection, a client fails its calls without a packet. Each is a `not_sent` gap that is blocked as `refusing`. That is not found after a handshake that timed out.
- A malformed frame, or a payload that does not fit its `.proto` file, makes the answer `partial`.

HTTP/2 sends a name once, and then refers to it. So a capture often lacks the method and the status, as it does after every loss that both taps share. Calls that carry a deadline repeat their method within about 100 calls.

| Unknown | Inferred from | In the answer |
|---|---|---|
| Method | The methods that the model shows between the two components, and the shapes of the requests and responses that share its reference | `type_confidence`, which is a factor of every confidence above it. Two methods with equal shapes have about 0.5. |
| Status | Whether a response message was sent | `OK` with `type_confidence`, or the failure `Error`, which stands for any other status |

- A call is what the client sends without receiving anything and without a pause of 5 ms between writes. Its reply is the first such burst of the server that acknowledges it.
  A burst that follows several open calls answers them all, with a confidence of at most 0.8.
- A greeting, a pushed message, and up to 32 bytes with which a client announces its close are no steps. Nor are TLS alerts, or a TLS handshake unless it fails or hangs.
  A login is a call of its own, usually `unmodeled`.

- A retransmission has a new sequence number, and is one step with its original. A telegram that its receiver has not accepted when the connection ends is `not_delivered`. A new connection may start at any sequence number.
- Heartbeats and disconnection requests show the state of the connection and are not steps.
- SCI has no call id. A status is the reply to an unanswered command between the same two names that its PDU confirms. Fields of the same name choose among several.
  One of over 8 bits is an identifier: the command with an equal value is answered, whatever its age. Otherwise one with equal narrower fields is preferred, and the rest
  are answered in order, or the latest if one stays unanswered, with a confidence of at most 0.8. Without an equal identifier, a command that is older than 2 s is superseded
  by the next one that the status confirms, unless only its fields match (again at most 0.8). A new connection does too.
  A failure may report the actual state, so by that it answers a superseded command only if the later one gets its own status within 2 s.
  A status without a command is a reply whose call is unknown.

| Subject | Limit | Beyond it |
|---|---|---|
| Size of `protocol.yaml` | 16 MiB | error |
| `header_size`, and `offset` + `size` of a field | 65,536 bytes | error |
| Length of a binary message | 16 MiB | its bytes are undecoded |
| Arrival of the last byte of a binary message | 1 s after the first; without a hole, the model's `--max-activation` and at least 16 s | the message may count as lost |
| Time between two transmissions of a TCP segment | 125 s, the largest timeout of Linux | the sender's tap shows the message twice |
| A binary message that is sent in small segments, each of whole embedded messages that have their sender or receiver at that end of the connection | two 250 ms tiles with such segments | the embedded messages are decoded too; an answer is `partial` only if it depends on the tile with the outer header |
| Time from a call to the close that aborts it | the model's `--max-activation`, and at least 16 s | the call is `unanswered` |
| From the header of an HTTP response to the close that cuts it | the model's `--max-activation`; with `Content-Length`, that long from its latest bytes and 1,000 s; 256 MiB | the response counts by its status |
| History from which an HTTP connection is framed and paired | back to its SYN or to four prompt responses at irregular intervals; at most 128 exchanges unless pipelining shows or a response repeats a field of an earlier request, and 144 s | a message starts only where the other side has sent something; HTTP within a tunnel is decoded; the responses of a pipeline that has never drained are paired with later requests, with a confidence of at most 0.8 if the history shows pipelining or a response repeats a field of an earlier request, and else of at most 0.98 unless a pause is four times as long as the next exchange or a response repeats a field of its own request |
| A `.proto` file | 1 MiB | error |
| Fields of a gRPC type; all responses share those of `OK` | 64, up to 3 messages deep | the deepest are left out |
| A gRPC message, also after decompression; a string in it | 64 KiB; 256 bytes | the field is absent |
| History from which a gRPC name is sought | 128 calls, or the start of a connection of up to 16,384 calls; 144 s | it is inferred |
| HTTP start line with headers | 64 KiB | the rest is not read |
| Time to send an HTTP start line with its header | the model's `--max-activation`, and at least 16 s | the rest is not read |
| Time from an HTTP request or an SCI command to its reply | the model's `--max-activation` | the reply has no call |
| Time from a RaSTA PDU to its retransmission | the model's `--max-activation`; 2 s if every tap misses the request | they are separate messages |
