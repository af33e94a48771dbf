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
