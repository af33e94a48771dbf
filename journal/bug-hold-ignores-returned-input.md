# A hold did not keep an input that returned

Found by an independent tester (a model) of the operator's tools: `operations-hold-ignores-reimported-input`. A hold was narrowed while the time in which a lock was taken had expired.
That file was imported again, the answer became `complete`, and after the retention it lost the lock's holder.

The version of a hold's inputs covered expired time only within the hold's own range. A repeated import has the same epoch, so nothing else changed.

The version now includes the coverage of the recorded inputs, as of the recording's start. The hold keeps those from expiring, so that part changes only when expired time returns.
Hashing the whole reach instead would record each hold again at every expiry beside it.

Lost or undelivered packets return without any change of the catalog. A recording that has given up on such packets is therefore repeated twice in each retention period, without a second wait.
Never narrowing such a hold would keep five hours of every host for one dead agent.

`TestHoldIsRecordedAgainWhenAnInputMayHaveReturned` covers both, and failed before. Its first version waited for ever, since its hold lay in the future of the test's clock.

Cost: one recording every 36 hours, by default, for each hold whose answers lack packets.
