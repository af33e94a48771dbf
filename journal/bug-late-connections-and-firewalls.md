# Connections that succeeded late were failures, and a firewall's RST blamed a tap

**Found by** an independent tester (a model) of the clients: `clients-icmp-error-before-successful-connect`, `clients-firewall-refusal-blames-tap` and two of its leads.

| How it showed | Cause | Fix |
|---|---|---|
| A SYN that was repeated after an ICMP error connected, but the call was `host_unreachable` | `findOutcome` returned at the first ICMP error | The outcome is decided 4 s after the SYN, as for a timeout |
| A `connect()` of 7 s was a certain `connection_timeout` in a successful request | The search ended after 4 s | It follows the SYNs while the next is due within 4.6 s, for 16 s. A connection that the caller writes to at once is no failure; one that only fills a pool remains a timeout |
| A firewall's RST for a SYN or a request gave a `capture_loss` gap at the callee | Any RST proved delivery | If the callee's tap holds neither packet and shows no loss, delivery is `unknown` and there is no gap |
| A firewall that reset both ends gave `unanswered` | Each tap recovered the RST that its peer had received as its own, so the caller seemed to close first | An RST is not recovered as sent if the host received one within 100 ms |

A tester (a model) of the fixes then found `pooled-call-moved-before-its-cause`: a pool gave a slowly opened connection to a later request, whose call was dated at the first SYN.
If the caller has meanwhile written to that server on other connections, a write now counts as having waited only within 5 ms, and if the host received no payload after the handshake
(`isPooledWrite`; `TestCallOnAConnectionThatAnotherRequestOpenedKeepsItsTime` failed before). On a very busy host a call that did wait may keep its late time.

**Tests.** `TestConnectionThatSucceedsAfterErrorsIsNoFailure` and `TestResetOfAFirewallEndsTheCallAndBlamesNoTap` failed before. `TestLateConnectionWithoutAWriteIsATimeout` is a control. Both scripts and their controls hold.

**Cost.** `host_unreachable` is final 4 s after the SYN instead of at once.

Handshakes of 15 s or more, and further kinds of pools, are in [the later report](bug-slow-handshakes.md).
