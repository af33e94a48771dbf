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
