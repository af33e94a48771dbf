# `model draft` refused or misdescribed ordinary sites

Independent testers (models) of field use and connectors found these. Each case and its control hold after the fix. The tests are in
`internal/frontend/draft/draft_test.go`, and failed before it. No format changes.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `connectors-draft-misses-grpc-of-node` | "No request of HTTP/2" for 100 gRPC calls | Only a request that starts with `:method` marked a port, and Node starts with `:authority` | A response marks it too. It has one pseudo-header, so no order matters. |
| `field-draft-route-collides-with-grpc-method` | Exit status 2, since `GET /train/12` became `GetTrain`, like a method | Route names were unique only among routes | The gRPC types are loaded first, and their names are taken. |
| `field-draft-invents-second-client` | One `GET /health` halved every confidence | Senders were placed in the alphabetical order of types, and an unprofiled type adds a component to a host without one | Profiled types are placed first. |
| `field-draft-denies-grpc-on-shared-port` | The same false error, for HTTP/1 and gRPC on port 8080 of two hosts | Such a port was skipped silently | The error, or a `GUESS` line if other ports have gRPC, names the port and the addresses of each protocol. |

Looking for `:method` among the first four fields, as the first case suggests, was not needed: the draft and `FindRoles` both decide by
the first response. A port still has only one protocol, so the last site gets an accurate message and no draft of its gRPC.
