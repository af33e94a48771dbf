# Connections that succeeded late were failures, and a firewall's RST blamed a tap

**Found by** an independent tester (a model) of the clients: `clients-icmp-error-before-successful-connect`, `clients-firewall-refusal-blames-tap` and two of its leads.

| How it showed | Cause | Fix |
|---|---|---|
| A SYN that was repeated after an ICMP error connected, but the call was `host_unreachable` | `findOutcome` returned at the first ICMP error | The outcome is decided 4 s after the SYN, as for a timeout |
| A `connect()` of 7 s was a certain `connection_timeout` in a successful request | The search ended after 4 s | It follows the SYNs while the next is due within 4.6 s, for 16 s. A connection that the caller writes to at once is no failure; one that only fills a pool remains a timeout |
| A firewall's RST for a SYN or a request gave a `capture_loss` gap at the callee | Any RST proved delivery | If the callee's tap holds neither packet and shows no loss, delivery is `unknown` and there is no gap |
| A firewall that reset both ends gave `unanswered` | Each tap recovered the RST that its peer had received as its own, so the caller seemed to close first | An RST is not recovered as sent if the host received one within 100 ms |

A tester (a model) of the fixes then found `review2-pooled-call-moved-before-its-cause`: a pool gave a slowly opened connection to a later request, whose call was dated at the first SYN.
If the caller has meanwhile written to that server on other connections, a write now counts as having waited only within 5 ms, and if the host received no payload after the handshake
(`isPooledWrite`; `TestCallOnAConnectionThatAnotherRequestOpenedKeepsItsTime` failed before). The packets do not always decide: a request that arrives just before the handshake ends is still
moved, and on a very busy host a call that did wait may keep its late time.

**Tests.** `TestConnectionThatSucceedsAfterErrorsIsNoFailure` and `TestResetOfAFirewallEndsTheCallAndBlamesNoTap` failed before. `TestLateConnectionWithoutAWriteIsATimeout` is a control. Both scripts and their controls hold.

**Cost.** `host_unreachable` is final 4 s after the SYN instead of at once. A timeout whose caller repeats its SYN at 3 s is final after 7.7 s instead of 4 s, and after 11.7 s with the linear timeouts of Linux 6.5.

**Left.** A connection that succeeds at a SYN more than 4.6 s after the one before it (at 15 s or later) is still a `connection_timeout`, as documented, and its call is a trace of its own.
The tile of the call would have to search that far back for every new connection. This was not attempted (`TestConnectionThatSucceedsAfter15SecondsIsNoFailure`).
