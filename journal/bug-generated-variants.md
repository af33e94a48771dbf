# Wrong answers to generated variants (generated-variants, 5.5, 5.7)

**Problem.** 131 of the 5,000 variants from seed 60000 of the executions 60000 to 61498 failed. These are tuning seeds now. Each failure was shrunk by
removing one change of its variant at a time, which takes under a second; the shrunk ones that now pass are in `wiretest/testdata/regressions.json`.

## Causes and fixes

| Symptom | Cause | Fix | Variants |
|---|---|---|--:|
| A relay's calls under other requests | The first write on a connection waits a round trip of 4 to 100 ms, which no block showed. | That wait is a `CongestionWindow` block. | 13 |
| `pending_handshake` for a refusal or an abort | The handshake was compared with the time until the refusal, which it always fills. | It is compared with the timeout. | 17 |
| `connection_refused` for a timeout | An RST that only the callee's tap holds counted as received. | Both outcomes, unless the caller's run continues at once. | 5 |
| The query failed its check | Both candidates were `connection_refused`. | The rule excludes a captured refusal. | 1 |
| A doubled TCP call | Only retransmitted payload prolonged the search, but a loss probe repeats the FIN. | Any content does. | 2 |
| An aborted attempt beside its call | The callee never got the payload. | The caller's tap is asked. | 2 |
| A lost call was delivered | An RST to an empty ACK or a duplicate, or a mere FIN, passed for proof. | Each RST is matched with its cause. | 5 |
| `unanswered` beside a hole | An 8-bit number that wraps in an idle time passed for a restart. A later ICMP error, or missing time at one tap, ended the doubt. | A short jump is a hole, and the doubt stays. | 5 |
| `answered` for a caller without a tap | Nothing checked that the reply was acknowledged. | Both outcomes. | 3 |
| `answered` although the body was reset | A caller may need only the header. | Both outcomes. | 3 |
| A confirmed RaSTA call was `not_delivered` | The doubt about plain datagrams applied to it. | It no longer does. | 1 |
| A certain outcome beside a datagram hole | The doubt ended at a later ICMP error, and a reply was assumed for a call that had timed out. | Both outcomes, and no such gap. | 6 |
| `unresponsive` for a prompt callee | A reply that its caller discarded ended the wait. | The timeout ends it. | 2 |
| A recovered datagram followed its effect | Anchors of one direction gave no jitter. | Their spread is its uncertainty. | 3 |

The oracle now accepts three further answers, each with both outcomes and with captures that another execution gives too: `connection_refused` or `connection_timeout` if the network
lost the refusal; `pending_handshake` if the caller's tap missed it; and an `unresponsive` host whose reply every tap missed.

## 5.5

| Attempt | Result |
|---|---|
| Date a missed packet without an earlier anchor by one in the next 2.25 s. | Right up to an offset of 187 ms. Beyond that, the tile to which it belongs does not read the peer's tile, so the answer about that is partial. |
| Let an idle tile read 2.25 s of each neighbour without a known clock. | Not built: each live answer about such a host would wait that long. |
| Tell wrapped datagrams apart by the measured clock. | Not built: anchors are unique only within three tiles, so these datagrams give false ones. |
| Name `clock_skew` if such a datagram seems to arrive over 100 ms early or 250 ms late. | Chosen. Skews of 600, 900 and 1,000 ms are partial; 5, -50 and 200 ms stay complete. |

What remains is an exchange with no packet in common for 32 s before it and 2.25 s after it (an expected failure), and a skew near a multiple of the wrapping period, whose captures equal those without skew.

## 5.7

Earlier attempts are in `bug-filtered-or-interrupted-tap.md`. A silence that does not end within 55 s equals a lost link only if no peer's tap continues, since that would show whether the host
still sends. That case is now `not_understood` for its first 55 s. Later tiles would have to search further back than a hold's margin, and remain an expected failure.
A message that both taps miss on an idle flow, and a paused tap without any sign, give the captures of an idle host.

## Variants that still fail

62 of those 5,000 fail, and 48 of 3,000 from seed 30000 of other executions (4000 onwards), which these fixes did not use. No query fails its own check.
With uniform tap loss, 11 of 1,000 fail, and 0.55% of the verdicts have several outcomes. In random variants that share rose from 1.6% to 1.9%.

| Class | Seeds |
|---|---|
| `ambiguity` | 60902, 63572 |
| `blocked` | 62849, 64216, 64348 |
| `delivery` | 60696, 62195, 63694 |
| `evidence` | 60474, 60922, 64390 |
| `invariance` | 60069, 60335, 60809, 60818, 62701, 64264, 64685 |
| `message` | 60506, 61390, 61949, 62063, 62514, 62518, 62889, 62899, 62970, 63713, 63769, 64185 |
| `outcome` | 60243, 60262, 60929, 61198, 61250, 61356, 61742, 62651, 62697, 63241, 63384, 63680, 64196, 64507, 64564, 64740, 64883 |
| `pair` | 60830, 64186, 64561 |
| `relay` | 61272, 61884, 61885, 62249, 62771, 63531, 64270, 64822 |
| `status` | 60372, 61097, 63038, 63351 |

| Known cause | Example | Why it remains |
|---|---|---|
| A RaSTA message is doubled in a partial answer. | 63769 | Its retransmission has a new number, and lies in time that the sender's tap did not capture. A join needs the bodies. |
| Each tap misses another segment of one message, which becomes a gap. | 30676 of the other executions | Not attempted. |
| A write waits 1 s for a repeated SYN, and goes to the wrong request. | 61272 | Not attempted. |
| The caller ignored an RST that followed lost bytes, but the call is `aborted`. | 61198 | Ignoring an RST that the caller answers with an older acknowledgement did not change the answer, and was reverted. |

## Second pass

**Found by** `kilnsim wire check`: 116 of the 6,000 variants from seed 110000 of 400 executions (110000 onwards) failed, and so did 13 of 1,600 lossless executions (112000 onwards). These are tuning seeds now.
Six executions that fail without any tap loss gave half of the 116, so lossless runs of many executions find more for their time than variants do.
Each fix has a row of that seed in `regressions.json`, which failed before it.

| Symptom | Cause | Fix | Seed |
|---|---|---|--:|
| A hung HTTP call was `answered`. | A hole that both taps had on another connection of the pool was given to it. | Where a connection has roles, only its own holes can hold its replies. | 113858 |
| An answered call was `unanswered`. | The server's FIN overtook a reply that the network lost twice, and ended the search. | A FIN is no signal while the host asks for earlier bytes (`IsInboundStalled`). | 518, 1206 |
| An aborted call was `answered`, or had a false `capture_loss`. | The network lost a part of a message before an RST, and that passed for a loss of the tap. | The host's acknowledgement shows that it lacks those bytes. | 1248, 110760 |
| Calls were doubled after a link interruption. | The sender sent new bytes before it repeated a segment that was lost again. A retransmission in the tile before then passed for the flow's earlier activity. | The search for the first transmission passes one more such tile. | 110504 |
| A gap beside its own message. | The sender's tap and the network lost one segment, and its retransmission came after the next tile. | An unacknowledged outbound hole awaits that retransmission. | 112708 |
| The same after a long interruption, in lossless captures. | A bare acknowledgement of the caller's FIN revealed the lost reply, and the caller does not answer that. | Such a hole is older than the FIN, so the network has lost it. | 774 |
| Every response of a pipeline was under the next request, at 1. | The tap had the SYN and missed the first request, whose range could count as empty. | The first response answers that range. | 111858 |
| A reply was under a call of another connection, at 1. | That call had the same id, and the hole of the reply's own idle connection was searched later. | That hole excludes the other call, unless the pool has one counter. | 112432 |
| A caller without a tap had certainly got a reply that the network lost. | Only a retransmission or the caller's RST counted as a sign. | So does a later segment that does not acknowledge it, and a rejected RST. Both outcomes are stated. | 110394, 115426 |
| A late reply was certainly taken. | The run counted as known, although no tap had anything that it sent afterwards. | Both outcomes are stated. | 112769 |
| A `connection_timeout` beside the call of that connection. | The network lost all that followed the SYN-ACK, and the caller reset its repetition. | The caller's tap is asked, as for an abort. | 115586 |
| A timeout had the candidate `answered` in lossless captures. | Its FIN passed for a half-close, since the wait for the handshake did not count. | It counts. | 110242 |

Seed 115426 passed before, and failed once the other fixes were in: its doubt had been an accident.

**Measured.** Of the 10,000 variants from seed 120000 of 600 other executions, 151 fail with the engine of `9cb19daf`, and 144 with that of `a984d9a1`, under one oracle. That includes the other changes between them,
which add at least two failures (120038 by `aec9c569`, 124720 by `90f762f9`). The tuning variants fell from 116 to 92, so most of that gain does not carry over: each cause is rare, and every corpus has others.
The share of verdicts with several outcomes went from 1.73% to 1.68%.

**What failed.**

- A loss probe with new bytes moves the start of a backlog past writes that were queued before it (110104). Keeping the start after a segment without PSH changed nothing, since Linux sets PSH on each burst that it segments.
  Keeping it after two segments of one length turned the split trace into a wrong parent, and was reverted.
- The first search for retransmissions read the connection once for each hole, and `TestCostGrowsLinearly` caught it (2.6 times for twice the input). It now reads it once for all holes.
- Deciding the timeout of 110242 from the solver's write time changed nothing: a timer's run has none.

**Cost.** A tile with an outbound hole and a later unacknowledged segment is final only at the acknowledgement, the retransmission, or 4 s after the last attempt. The search for a reply behind an overtaking FIN
lasts until that reply, an RST or `--max-activation`.

**Not attempted.** A refusal that the network loses on its way to a caller without a tap (110360), and a datagram that it loses within 10 ms of a tap's burst (112773), give the packets of the usual case.
A RaSTA telegram that is retransmitted for 2 s splits its trace (110379), and a hole with several pipelined requests shifts the later responses (115762).
