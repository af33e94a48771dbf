# The order of a trace moved captured times

In 3 of about 180 generated workloads, the forward pass of `stitch` moved a captured send by 60 to 104 ms. `checkSendTimes` in `tests/causes` found them.
The pass only increases times, so any time that was too late delayed all its successors. A dump of each moved step's predecessors showed two kinds.

| workload (12 hosts, 300 messages/s) | what was too late | fixed by |
|---|---|---|
| `few-fields`, signalling, 70105 | A hidden reply, dated by a lost reply with 101 ms of uncertainty. The caller's next captured send came 76 ms earlier. | backward pass |
| `outage-mix`, random, 70104 | A timer, dated 60 ms after the captured call that it started. | backward pass |
| `field-links`, random, 70105 | The send of a call, relative to its receipt: the callee's offset was -186 ms ± 0.6 ms, from one-way samples on slow links. | second estimate |

**Backward pass.** Before the forward pass, each message that no tap captured is moved before the captured sends that follow it, across hosts too.
`infer` cannot do that, since it sees one host's run. The first guess, that the lost reply itself was dated late, was wrong: it only inherited the time of its hidden predecessor.

**Second estimate.** A one-way sample assumes the typical transit, so its small uncertainty beat the honest 90 ms of a round trip. If the offsets put a captured
receipt before its send beyond all uncertainties, they are estimated again, with each one-way sample's delta added to its uncertainty.
Considered and not built: doing so always, which makes the uncertainty of healthy traffic as large as its skew; and raising the offset until the transit is zero, which leaves 90 ms of error.

Reverting either change fails only its own rows, which are cases of `TestCauseOnlyStatesTheLinksOfTheWholeTrace`. The seeds above were tuned on.
Afterwards all 92 workloads passed on seed 70105, and 91 of 92 on the unused seed 70106.

## What remains

- The one failure is `clock-steps`, signalling: the root's clock steps back by 64 ms within a trace. A trace has one offset for each host, so the forward pass moves the later
  sends of that host, by up to 58 ms. That is toward their true times, but it depends on the messages in the trace, so a cause-only answer can differ. No fix was attempted.
- One-way samples on slow links that no other message of the trace contradicts still give a wrong offset with a small uncertainty.
