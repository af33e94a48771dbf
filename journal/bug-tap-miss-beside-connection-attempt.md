# One tap's miss gave a connection attempt a lost reply, or took its type

**Found by** an independent tester (a model) of the clients. Both are also in `170a731`.

| How it showed | Cause | Fix |
|---|---|---|
| A `connection_timeout` had a lost reply, which became the cause. `search` omitted the timeout. | A burst near the SYN could mask a reply, as for any call. | A connection attempt gets no lost reply. |
| If the caller's tap missed the SYN, a refused call had the type `connection`, and `--type` did not select it. | The step took its type from the captured end. Only the caller's run has it. | The caller's end describes an attempt. The index keeps its recovered sighting for the type. |

**Tests.** Both of `query/attempt_loss_test.go` and `TestRefusalIsFoundByTypeIfTheCallersTapMissesTheSYN` failed before.
