# Where a component runs while it is silent

**Problem.** Four known wrong answers had one cause: a component that sends nothing was assumed to be on its primary host, or, after one
sighting, on another. Each consumer had its own guess.

**Choice.** One rule, with three results. A component is *found* on a host while it sends from there (`wire.Event.IsSentBy`). In its silences, the taps of
its callers (`Deployment.ListWitnessHosts`) find it elsewhere or prove that no request reached it. Otherwise its host is unknown, and the answer says so.

| Consumer | Before | Now |
|---|---|---|
| `stopped` findings | Omitted after a sighting on the other end's host, unless there was one in the 65 s before, or another remote peer. Wrong in three ways. | `possible`, unless the end is found on its own host. The look-back and the rule for other peers are deleted. |
| Multicast receiver | Shown on its primary host. | Its standby hosts are `possible` placements, unless it is found on the primary in the slots around the datagram. |
| Holder of a lock | Only listed hosts were searched. | Also the hosts on which witnesses find it in the silent slots of the hold. |
| Timeline | Probes of all hosts at the ends of a silence. | Up to 8 witnesses are read for the rest. With more, the rest is `possible_moves`. |

The rule is shared, but the reading is not: searches use their entries, traces the lock indexes, and timelines whole queries.

| Option for the lock | Result |
|---|---|
| Search every host (an earlier attempt) | 12.3 s instead of 0.3 s on 63 idle hosts. |
| Read the witnesses' tiles | 2,059 tiles instead of under 40 in `TestLockIndexesSkipTheSlotsWithoutAUseOfTheLock`. Witnesses therefore have lock indexes too, with the moves. |
| State 0.98 whenever a silence exceeds the budget of 256 slots | Every old lock on an idle host lost its confidence, for a case that needs an unlisted host, a failback and a replicated lock. Undone: only a hole at a witness gives 0.98. |

**Wrong guess.** That a witness's index could serve the search for uses too. It lists no locks, so that search skipped the new holder.

**Left.** A stay before the latest 256 silent slots of a hold, counted over all witnesses, is not found.

**Cost.** `kilnsim bench --scenario locks --hosts 24 --host-rate 1500`, alternately without and with the further indexes and the check below, on a loaded machine: ingest took 4.95, 5.45 and 4.99 CPU s
against 4.95, 5.26 and 4.76. The median wait was 5.0, 5.2 and 5.3 ms against 5.0, 5.9 and 5.8.

## A multicast to the sender's own host

Making it an event split healthy traces ([bug-multicast-members.md](bug-multicast-members.md)), and optional evidence in the solver was not tried. It stays inferred, but an answer compares
the steps with the captured datagrams, and a difference is a `local_multicast` mismatch. A heartbeat does not count, since the run's handlers cannot send it.

Reading the packets of each run's tiles for this kept 2.9 MB in the cache, where `TestRestoredTilesLeaveTheCacheAfterTheirQueries` allows 1.3 MB. An observation now says whether its tile sends any multicast.
