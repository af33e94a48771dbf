# 18.3: a call that leaves no packet could fail only on a blocked flow

**Found by** independent testers (models), of outages and connectors: `outage-dead-udp-host-blames-locks-of-its-callers`, `outage-dead-host-after-arp-expiry-blames-hidden-callee` and `connectors-redis-reconnect-blames-caller`.

**How it showed.** Once the ARP entry of a dead host had expired, its callers sent nothing. Their failures became timeouts of healthy hidden callees, with incidents at 0.996, against captured messages that follow those calls.
With a Redis client that reconnects on a timer, the caller was the cause.

**Cause.** The lattice had an unsent call only on a blocked TCP flow. It could end only at its timeout or with that connection, and only gRPC had a block after a refusal.

**Fix.** `lattice/silent.go`: in a run whose reply is a failure, a call can be unsent if the window has no later call to its receiver.

| It ends | If | Prior |
|---|---|--:|
| By its timeout | The run took long enough. If the model lacks that timeout, the window must have three late failures. | 2^-12 |
| By an abort at any time | The model states its timeout, and a flow to that receiver is blocked. | 2^-6 |
| By an abort at any time | The model states its timeout, the window has three late failures, and the last search is reached. | 2^-13 |
| By an abort at once | The neighboring requests show a [downtime](bug-unprofiled-failures.md). | 1/16 of that |

Captured messages before the call decide for it. Without those, such a run is still probed for a stalled hidden callee, which is the likelier explanation. The failure index attributes an unsent call without a block to
the host of its receiver. `opaque` connections now have the block after a refusal, as gRPC has.

**Options.** Reading ARP would give direct evidence, but agents and segments drop those frames, and a local firewall would remain. It was not built. Neither was the block after a refusal for `binary` and `http1`: their
clients usually connect for each call. A wait of unknown length without a block explained every single late failure, and broke existing tests of `infer` and `query`, so it needs several.

**Tests.** `TestCallToASilentPeerTimesOutWithoutAPacket` and `TestUnsentCallBesideABlockedFlowIsAbortedAtAnyTime` failed before. The three cases and their controls hold. The accuracy is in [bug-unprofiled-failures.md](bug-unprofiled-failures.md).

**A changed test.** `TestOriginBesideAWaitOfATimeoutIsUncertain` describes a call that times out before it is sent. It expected the wrong origin, a hidden abort, at a low confidence. It now expects the unsent call, at no more than 0.8.

**Left.** If no captured message lies between a hidden call and an unsent one, and both can time out at that instant, the hidden one is stated, at no more than 0.95.
