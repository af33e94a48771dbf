# Drafting deployment.yaml and protocol.yaml

**Problem.** A site of 600 hosts has 2,700 components, and a quarter of them exchange no packet. Nobody types that.

| question | options | choice |
|---|---|---|
| Where path templates come from | The spans' `http.route`, or the captured request lines | The request lines. They exist for services without spans too, and the profile's URLs then match the same templates. |
| Whether to infer a binary header | From the captures alone; or take it as an input | An input. The profile has no bytes, so nothing links a type's name to its id. |
| Whether to write `peers` | Those that the sample shows; or none | None. A short capture shows a part of them, and a wrong list excludes true hidden steps. Not measured against the other. |
| Which class a component has | Most messages in common | With ties broken by the test host's name, the messages that its host sends, and the smaller class. |

## Results

These inputs were tuned on. *Equal* compares the stated causes with those under the true descriptions, without an edit.

| input | components | time | equal causes |
|---|---|--:|--:|
| `examples/routes`, spans without a structure | 14 of 14 | 1.8 s | 210 of 226, compared by hosts, kind and outcome |
| Signalling, 12 hosts, seed 1 | 54 of 54 | 0.8 s | 5 of 5 |
| Random applications 1 and 2 | 50 of 60; 68 of 68 and 4 more | 0.7 s | 4 of 5; 7 of 7 |
| Signalling, 600 hosts at 300 messages/s, seed 7 | 2,698 of 2,700, and one of a wrong class | 1.5 s | 162 of 173 |

At 600 hosts the one wrong class left 146 of those 173 traces partial, with the absent call in the detail. The ten absent components of application 1 exchange no packet.

## Wrong guesses

- That any usual call without a packet has a hidden callee. An alarm that is frequent only in the test run placed a class, which placed nine more. A class whose own messages others send over the network is no longer placed.
- That the class with the fewest instances should win a tie. Components that only send heartbeats then got every class in turn.

## Detailed rules: drafts, as of `5f4e611e`

| part | drafted from |
|---|---|
| HTTP calls | The request lines. A path segment is a parameter if it holds a digit, or if over 24 others take its position. Query parameters become fields; headers and bodies do not. |
| Other TCP ports | `opaque`, if both ends send data; but see [gRPC](#grpc). |
| `binary`, `rasta` | Nothing. Write `protocol.yaml`, and pass it with `--protocol`. |
| Hosts | Each capture, with the addresses that its packets share. Any other address is a host without a tap. |
| Components | Each id or SCI name in the messages, and each listening port. Its class is the profiled one with the most of its messages. |
| Hidden components | One on each host for each class that a placed one usually calls, if no packet shows that call. |

A draft has no `peers`, releases, service addresses or mirror ports. It lacks a component that exchanges no captured message and that nothing calls, and a second hidden one of a class on one host.
An absent component makes the answers about its callers partial, with a detail that names the call.

## gRPC

A port is gRPC if a client sends the preface, or a header block with the method POST, so a capture may start in the middle of its connections. The types come from the `.proto` files. The calls are decoded
by the product's codec, without a deployment, since a single packet rarely names its method. Two distinct loopback addresses other than `127.0.0.1` count as two hosts, as in the example.

| `examples/grpc`, tuned on; no line edited | components | right causes, healthy | in the outages |
|---|---|--:|--:|
| Whole captures | 7 of 7 | 52 of 52 | 264 of 264 |
| Mid-connection, 0.5% loss | 7 of 7 | 36 of 36 | 261 of 264 |

Wrong guess: that the most probable method of an old connection may place its sender. `SetRoute` and `RequestRoute` have equal payloads, so the gateway's host got a second desk.
Such a call now stands for those that the host's classes make to the listener's class. That class is marked as a guess.
