# Three ways in which the catalog lost a change (2.2, 2.5, 3.4)

Each had an expected-failure test. In each, two situations give a collector the same evidence, and it chose one. Now it takes the action that is safe in both, and tells
the operator how to decide. None of this has a cost that was worth measuring; the options differ in what they break.

## 3.4: both voters of two continued

| option | result |
|---|---|
| Keep automatic recovery only if an empty replica answers at the lost address | An address can be reused on one side of a partition, so two histories remain possible. Rejected. |
| Never force a configuration | **Chosen.** It deletes 75 lines and the adoption protocol. A cluster of two that loses a disk needs `--recover-catalog`, and the refusal says so. |
| Also delete the handover at an orderly stop, as the design review advises | It forces nothing and loses nothing, and without it a rolling restart beside a dead collector refuses all queries. Kept. |

The regression case `operator-cluster-of-two-does-not-recover` demands the automatic recovery, so it no longer applies. A collector that starts once on an empty directory and then on its own
disk needs no flag (`TestClusterOfTwoTakesBackItsDisk`).

## 2.2: a delayed request without headers

| option | result |
|---|---|
| Require both headers on every change | Sound, but it breaks every `curl` line of the released manual, although most of them can undo nothing. |
| Redirect to a URL with the index, which only a waiting client follows | `curl` without `-L` exits 0 and changes nothing. Rejected. |
| A new id for each creation of a hold | A repeated `POST` would make two holds, and epochs have content ids. |
| Require the index only if the object was created more than once, or the model was replaced | **Chosen.** Status 428 has the index for the next attempt. |

The state lists repeated holds and imports. Only the proposer reads those lists, so a replica of the previous release applies the same log without them, and the peer protocol stays 3.
Before protocol 3 no request could be conditional, so such a catalog now takes no change until its upgrade.

A request without headers whose client gave up can still take effect once, late. For a hold that keeps data longer, and for a publication the answers state the model's version. A release is recognized as delayed
only if fewer than 1,024 changes lie between an earlier release and the hold's next creation, which is also the limit of `Idempotency-Key`.

## 2.5: stored segments without an owner at the upgrade

A compacted removal of `170a731` and a claim that a recovery discarded leave the same state. The old rule guessed from the Raft term, and was wrong in both directions.

| option | result |
|---|---|
| Serve the segments | A wrong capture returns in `complete` answers. |
| Stop the upgrade until an operator has confirmed all unowned time | Nearly every host has some, before its first epoch, so every upgrade would stop. |
| Assume a removal, state both situations in the missing range, and let `epoch restore` undo it | **Chosen.** The segments stay for their retention, and the restoration is an ordinary claim. |

An operator's own removal is not restorable, so a delayed `restore` cannot undo one.
