# The holder of a lock was absent or wrong after a race, a loss or a failover

**Found by** an independent tester (a model) of the clients and connectors. `170a731` has all three.

| Case | How it showed | Cause | Fix (`stitch/resource/lock.go`) |
|---|---|---|---|
| `lock-holder-before-its-reply-not-found` | A request was refused while the holder's handler wrote its journal. `held_by` had no target. | A use of a lock was dated after the last call of its handler. | An unanswered acquisition can hold the lock from its receipt, unless another request holds it. A refusal can precede its handler's calls too. |
| `wrong-lock-holder-after-capture-loss` | A burst took a release and the next acquisition. The former holder had 0.998. | The search read only events that have the key, and a lost one has no fields. | A lost request that can lead to an acquisition limits the confidence to 0.98. The lock index records it, so the search still skips that slot. |
| `wrong-lock-holder-after-failback` | A holder that had released the lock on the standby had 0.998. After one failover there was no target. | The search read only the host of the conflict. | It also reads the component's other declared hosts, unless the holder is under 1 s old. |

The limits of 0.98, and of 0.9 for a holder on another host, are priors and not measured rates: a lost request usually has another key, and no capture shows whether a lock is replicated.

**Tests.** `TestLockIsUsedAtAnyTimeBeforeItsHandlerReplies`, `TestLostRequestAfterTheAcquisitionMakesTheHolderUncertain` and `TestHolderThatAcquiredTheLockOnAStandbyHost` failed before. The three cases and their controls hold.

**Two mistakes in the fix**, found by an independent tester (a model) of the change. A request that still awaited a holder from before the captures was stated at 0.99; without an earlier release it now has 0.5.
A hole in the standby's capture was not listed; it now halves the confidence too. The first test's first case and `TestHoleInTheCaptureOfAStandbyHalvesTheConfidence` failed before.

**Cost.** A new format of the lock index. On `locks` and `refusals` (seeds 7001 and 7002), as many links are right as before, and the share of confident ones fell from 95% to 89%.
An answer about an older lock is partial while a standby host's data is unflushed or unavailable.

**Left** (`undeclared-lock-host`). Hosts that `standby_hosts` does not list are not searched. The lock's own tap can be the same as for an idle component, so only other hosts show such a move.
An attempt searched every captured host, and passed the test below. On 63 idle hosts, an ordinary conflict with a lock of 10 minutes then took 12.3 s instead of 0.3 s, which exceeds
the limit of a query. One absent file of an unrelated host also lowered the right holder from 0.998 to 0.499. The attempt was undone.
`TestHolderThatReleasedTheLockOnAnUndeclaredHostIsUncertain` is expected to fail.

## A hot standby supplied the holder

**Found by** an independent tester (a model) of the change, as a lead. A client sends each request to both hosts. `held_by` named the standby's later copy, at 0.898, since a second acquisition replaces the first.
`removeMirroredAcquisitions` now drops an equal request on another host that lies within the skew limit of the local holder's, with no release between them.
`TestAcquisitionThatAHotStandbyMirrorsIsStatedOnThePrimary` failed before.

A second lead was reproduced, and is intended: if a standby's file is absent, the right holder has 0.499 and the link names that range. A standby that was off, and one that
ran the component while its capture was lost, leave the same files.

## Short and old stays on an unlisted host (`undeclared-lock-host`)

The callers' taps were read only for whole silent slots of 2 s strictly between the acquisition and the conflict, and only for 512 host-seconds. Other stays left the former owner at 0.998.

| Stay | Now | Test, which failed before |
|---|---|---|
| From 1 s, the least time of a move and a return; also in the slot of the acquisition or of the conflict | A silence is 500 ms without a send. The lock index says whether a component sends in each quarter of its slot. | `TestHolderThatAcquiredTheLockInAShortOrOldStayOnAnUndeclaredHost` |
| Old, with at most 4 witnesses | They are read for every silence, which costs at most four times the scan of the lock's own host. | the same |
| Old, with more witnesses | The budget stays, since 63 idle hosts took 12.3 s. Unread silence limits the confidence to 0.98. | `TestSilenceThatIsNotReadAtEveryWitnessMakesTheHolderUncertain` |

A component that sends twice a second has no silence, so its holders keep their confidence and read no other host.
