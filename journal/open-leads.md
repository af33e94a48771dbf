# Leads that nobody has reproduced

Each was seen once, or only read in the code, by an independent tester (a model) or while checking a fix. None is among the known issues yet.

**Could be a wrong answer**
- On a starved machine, `record-slow-search-omits-calls-in-downtime` gave a `complete` search with 2 of 8 slow calls at `3d293124`. It held on a quiet one, also with the agent down for 2, 4 and 7 s.
- In the same run, `record-agent-restart-blames-healthy-host` had partial answers about healthy time, and four cases with real programs named other components. All held on a quiet machine; starved programs may really have been slow.
- The scripts of the spent deadline and of the slow body each failed once at a load average near 190.
- Under overload, a `partial` result stated `host_unreachable` at 0.984 for an interrupted link, before unindexed time stopped counting as silence.
- Under a mirror port, a dead host whose link stays up hears the datagrams of other taps, so a quiet caller of it may be named as disconnected.
- The reply "no live upstreams" of nginx, or an SQL error on `opaque`, makes only the caller an incident.

**Other**
- The gap before a new spool's takeover later reads `expired`. By reading, that is bug-lost-spool-never-expires.md: the previous spool may have had packets there.
- The import of a grown file with an identical overlap exits 2, and stores the rest. Acknowledging equal packets was rejected by reasoning: they would still belong to the earlier import, so its expiry or removal would delete a part of an import that had exited 0. The later epoch would have to take that time.
- Copies of held time grew with each restore, from 5.6 to 13 MB over three.

**From the last testers, on real programs or generated captures**
- A loopback callee without spans vanishes, and its caller is blamed at a confidence of 1. An intermittent hang before a server's greeting blames the caller, at up to 0.5.
- Jaeger statuses such as `500.0` give wrong causes at 0.5. `MULTI` of ioredis gives healthy traces a low confidence.
- Under a mined model, a slow service's healthy hidden callee is the incident, at 0.97 or more. A service that fails half its calls for 5 to 15 s sometimes gets no incident.
- Under skew, with loss or a clock step beside a hole, a few `complete` UDP answers lack an exchange.
- One `complete` timeline, 6 s after a hole, had another inferred reply than on files (`host-death`, seed 815). Shifting the captures by 4 s changed the counts of two incidents.
- Seed 110028 of `tests/promises` has a confident cause with a wrong ancestor under a mirror port.
- At 1,000 hosts, one healthy host was `not_understood` for one tile in each period of the loop (seed 121001).
