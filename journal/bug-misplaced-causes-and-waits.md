# 18.5: a cause, a lock's holder or a wait was misplaced

**Found by** independent testers (models), of unseen applications and outages. Each test failed before its fix. The four cases and their controls hold.

| Case | How it showed, and the cause | Fix | Test |
|---|---|---|---|
| `unseen-alarm-after-long-poll-timeout-has-no-cause` | The alarm after a timer's fanout was `unmodeled`. The backward search found only the late call, and the run of a timer starts with the first of its burst. | `appendBurst` adds the earlier calls to other receivers, for a fanout that can start a timer's run. Following every answered call would slow each search after a timeout, and was not tried. | `TestEventAfterTheTimeoutOfATimersFanoutJoinsItsRun` |
| `unseen-resent-call-hides-refusal` | The closed idle connection was the cause, and not the refusal of the resent call. A retry in a mined loop superseded no abort. | Any answered retry supersedes an aborted attempt on the wire. | `TestRefusalOfAResentCallSupersedesItsAbortedAttempt` |
| `outage-late-granted-lock-has-no-holder` | A lock that was granted after its caller's timeout had no holder. A call without a reply was no acquisition. | Such requests are holders only as far as no known acquisition is, and share a confidence of 0.9. They end neither another hold nor the search, since a request also times out while it waits for the holder. An aborted one does not count. | `TestAcquisitionThatTimedOutHoldsTheLockUnlessAnotherDoes` |
| `outage-timing-blames-caller-for-a-wait` | The wait for a timeout was `processing`, and a present `Release` was absent. The search for the awaited call stopped at an event, and steps were compared by name. | Events are skipped. A step that is not usual stands for one usual step with its type and receiver. | `TestEventAfterATimeoutHidesNeitherTheWaitNorItself` |

**Cost.** A new solver revision. The lock index also lists the keys of requests that timed out.
