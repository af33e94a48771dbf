# A reused `Idempotency-Key` confirmed a hold that did not exist

**Found by** an independent tester (a model) of the core: `core-reused-idempotency-key-confirms-absent-hold`.

**How it showed.** A second hold with the key of a first got status 200 and its own id. Nothing held its time, which expired.

**Cause.** `CommitChange` recognized a repetition by its key alone, and `AddHold` built its response from the present request. A true repetition also lacked the author.

**Fix.** From protocol 6 on, the stored id is the key with a digest of the method, the URL and the parsed body. A different request with that key gets status 400, on every route. A repeated hold is answered from the catalog.
A new field in `catalog.Change` would have changed the snapshot and the effect of a command; the id is opaque to the replicas. For a key that an earlier release has stored, `AddHold` compares the ids of the holds.

**Test.** `TestRequestWithTheKeyOfAnotherIsRefused`.

**Cost.** 33 bytes for each of the last 1,024 changes.
