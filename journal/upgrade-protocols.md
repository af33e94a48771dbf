# Which releases can share a cluster

**Problem.** Ingest, retention and changes had a second mode for peers of protocols 1 and 2 (`90afa06`, `170a731`), behind about 20 conditions. Only a fault schedule with an earlier executable ran it.

| Option | Result |
|---|---|
| Refuse every other protocol | Not built. The manual of `0770c182` says to upgrade one collector at a time and wait for `/readyz`, and such a script would wait forever. Its support is one check of commands. |
| Refuse protocols before 3, and commit the upgrade without the absent members | Not built. A leader still sends its log to an earlier collector, which would apply the later commands differently and omit fields from its snapshot. |
| Refuse protocols before 3, and serve nothing until every member is upgraded | Chosen. Three checks replace the conditions: in `SyncState`, `ProposeCommand` and the upload. Their error names the outdated collectors. |

The price: a cluster of those releases pauses during its upgrade while agents spool, and a dead member must be removed first or replaced at its address.

**Kept.** The replay of earlier logs, the migration of removals, earlier ids and bundles, and three lines for the backlog reports of earlier agents, which the manual of `0770c182` permits.

**Runs.** Three collectors of each earlier release were upgraded one at a time, 9 s apart, under an agent of that release with 100 packets/s. No range was missing afterwards, and the agent had dropped nothing.
Those of `0770c182` were ready after each step. `kilnsim faults --previous` at seed 70001 passed for `0770c182` (`rolling-restart,agent-kill`) and `90afa06` (`restart-all`). For `170a731` it had one violation,
by an earlier collector before its restart: a search 0.6 s after the publication found no model. With protocol 5, seeds 70002 and 70003 passed for `0770c182` and `170a731`, and 70002 for `90afa06`.

**Wrong guess.** Refusing an earlier collector in every `GetRoster` seemed simplest, but the fault schedules publish their model to one. Only agents, `decommission` and a publication without a time refuse it.
