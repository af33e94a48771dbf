# A retired or misspelt host name made every hold exit 3

**Found by** an independent tester (a model) of the operator's tools; also in `170a731`.

**How it showed.** An agent ran for 3 s under a wrong `--host`. Every later `hold` listed that name as `not_flushed`, and `KilntraceAgentStopped` never ended. A name whose import was removed stayed as `never_seen`.

**Cause.** Nothing ends the epoch of an agent that does not return, and every name in the catalog counted as a host.

**Fix.** A host that the latest model lacks is retired once all that it uploaded has expired: a hold of all hosts no longer lists its later time, and its agent is not expected. A name without
an epoch or expired time is no host.

**Tests.** `TestHostOutsideTheModelIsRetiredOnceItsPacketsExpire` and `TestHostOutsideTheModelIsUnknownAfterTheRemovalOfItsEpoch` failed before. The tester's script and its control pass.

**Cost.** The alert and the exit status last for the retention period, since until then the host may be one that the next model lists.
