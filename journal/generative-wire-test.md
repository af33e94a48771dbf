# A generative wire test with the kernel as its truth

**Problem.** Fixing wire bugs one by one did not converge. `journeytest` scripts each packet, so it holds only the cases that its author thought of.

| Decision | Alternative | Reason |
|---|---|---|
| A forwarder between TAP devices | netem and a capture process | The kernel lacks netem. The forwarder also knows which packets the network lost. 600 executions took 117 s and 25 CPU s, with a scheduling lag of at most 6 ms. |
| Record once, and derive variants offline | Record each variant | A recording takes seconds and cannot be repeated exactly. |
| A variant is a list of changes, each hashed from one draw of rapid | One draw for each parameter | rapid prefers small numbers, which would put most losses on the first packets. Shrinking therefore removes changes, but does not reduce their parameters or the execution. |

The alternatives were not built.

**Measured** on 400 executions from seed 50000, with variants from seed 50000. The test was developed on executions 0 to 599 and 1000 to 1023, and variants 0 to 1199.

| Engine | Mode | Result |
|---|---|---|
| 0770c182 | random | 92 of 800 variants failed; 141 answers are partial; 0 of 9789 verdicts (0.000%) are ambiguous |
| 8eddc094 | random | 90 of 800 variants failed; 141 answers are partial; 0 of 9789 verdicts (0.000%) are ambiguous |
| 0770c182 | uniform | 39 of 400 variants failed; 2 answers are partial; 0 of 5007 verdicts (0.000%) are ambiguous |
| 8eddc094 | uniform | 36 of 400 variants failed; 2 answers are partial; 0 of 5007 verdicts (0.000%) are ambiguous |

**Wrong guesses.** Lossless captures were expected to pass, but 66 of the first 600 failed, before the taps were always joined. A variant was expected to cost 50 ms of CPU;
it costs 90 to 290 ms on a loaded machine, mostly in the engine, so 100,000 take hours of CPU.

**Not done.** Only four failures were read packet by packet: a split at a relay whose request arrived reordered, a UDP reply that the network lost and whose call is stated as answered,
`clock_skew` for an unreached peer, and `unanswered` for a close after a half-close. Other classes may include errors of the oracle or of the RaSTA programs.
The oracle is tested on altered answers, but not on mutants of the engine.
[wire-mutants.md](wire-mutants.md) has the later work on both.

## Detailed rules: the properties, as of `5f4e611e`

| Class | Property |
|---|---|
| `message` | No message or gap is invented, doubled or altered, and a complete answer has each captured message. |
| `pair`, `relay` | A reply is under its call, and a forwarded request under the original. If every tap missed a packet, a confidence below 0.99 excuses an error. |
| `outcome` | The caller's logged result is among the stated outcomes. `timeout` and `unanswered` count as one. Within 3 ms of a deadline, plus the recording's scheduling lag, either result counts. A missing range during the call excuses an error, and so does a caller without a tap if the callee's packets are those of a healthy call. |
| `ambiguity` | Lossless captures give one outcome, except near a deadline, for a caller without a tap, or where tap loss or a cancellation could give the same captures. In the mode `uniform`, under 1% of the verdicts have several. |
| `delivery`, `evidence` | Deliveries, capture times and tap gaps are those of the packets. A `delivery_confidence` below 0.99 states both deliveries. |
| `blocked` | A `blocked` host has that fault in the execution, and a confident `not_sent` message was written and never transmitted. |
| `status` | The answer is complete if some tap holds each packet, unless two taps have none in common, or one was out for 250 ms. |
| `invariance`, `monotonicity` | Grid shifts and unrelated traffic change no wire fact, and less evidence adds no certainty. |
| `excerpt` | A window of 1 ms at the start of a call keeps these properties, and its traces equal those of the whole window. |
| `search`, `equality` | With `--interfaces`: a search has the traces' failures, `possible` exactly where the call may be answered, and files, stored records and bundles give equal bytes. |
