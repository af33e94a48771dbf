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

## Detailed rules: timelines and placement, as of `5f4e611e`

They do so too if the query of all messages is refused; the timeline is then partial if a hidden step could match.
It reads the component's primary and standby hosts. Its peers' taps supply the visits to a host without a tap, and the connection attempts whose SYN-ACK was lost.
To follow a move to an unlisted host, it queries all hosts where the component sends nothing for 250 ms at an end of the window, or for 1 s within it. One such query spans
900 host-seconds, and at least 4 s. A longer silence gets one at each end, and a timeline at most 16, of four times that length in total.
The rest of the silences is read at the hosts of its callers, or at all hosts if a caller has no tap. If those are more than 8, that time is listed as `possible_moves` instead.
What those taps lack during a silence makes it partial, as does a request to the component's hosts that every tap missed; `explain --trace` opens the whole trace of a line.

A failover needs no new model. The captures decide, for each 250 ms:

| Question | Rule |
|---|---|
| Which host holds a service address? | The one whose tap holds the same packets. If none does, one whose tap is absent. |
| Where does a component run? | Where its messages show it, also on a host that it does not list. With `http1`, such a host must have a port that no other component uses. |
| And one that exchanges only hidden messages? | On its primary host, unless another component of that host has moved to one of its `standby_hosts`. It then follows. |

A SYN that is sent while no host has the service address is repeated after a second. The calls that wait for that connection are a backlog.
If it overloads the standby, many causes in that overload are wrong, and state a confidence of 0.5 or less.

A datagram of the `binary` codec to a multicast or broadcast address belongs to the primary host of the component that its header names. The group
address is not listed. The answer is partial while that component sends from a standby host, or while only the standby has unicast messages to it. While it sends nothing, its standby hosts are
`possible` placements. The answer is also partial if a unicast Ethernet frame goes to an unlisted address
that ends in `.255`, and that host's tap lacks it.
