# Named readers, revocation and the audit log

**Problem.** All readers shared one certificate that could not be revoked, and nothing recorded an export or the author of a hold.

## Revocation

| question | options | choice |
|---|---|---|
| Where the list lives | A CRL file on each collector; short-lived certificates; the catalog | The catalog. A file needs a copy to every machine, one that is down included, and short lifetimes need the authority's key online. |
| What is revoked | A name; a serial number | The serial number, so that a person can get a new certificate. Those of earlier releases already have random ones. |
| Where it is checked | In the TLS handshake; in each request | In each request, again before the first byte of the response, and every 500 ms until its end. A handshake misses open connections, and its alert cannot say why. |
| A collector with an old catalog | Trust it; confirm in every request; require a confirmation within 3 s before the request | The last. Members confirm every 2 s anyway, so it adds no round trip. A change always confirms first. |
| Without a majority | Refuse all; serve all | Status, metrics and uploads go on by the local list: they return no captured data, and an outage is when they are needed. |

The command `Revoke` and `Hold.Author` need peer protocol 5. Until every member has it, a revocation is refused and a hold has no author. A rolling upgrade from `0770c182` and from `5f4e611e`,
with their credentials, was run once each on three processes: named certificates work on the old collectors, the old commands read holds with authors, and an old collector refuses the upgraded log.
On three processes, one of them killed just before, the open connections to the other two were refused 0.98 s after the command (one run).

## The audit log

| option | result |
|---|---|
| Catalog entries | Not built. Each query would wait for a Raft commit and need a leader, which queries do not; and every replica keeps the state in memory. |
| One local file on each collector | Not built. A lost or decommissioned disk would take its records with it. |
| Append-only files with one writer each, which all collectors copy | Chosen. Copies are prefixes of each other, so the longer one wins, and the same loop fills a new disk. |

- The collector that authenticates a client writes the record. Forwarded queries and tasks use peer routes, so they need no name and give no second record.
- The record of a read is written while the query runs, and only the response waits for it. It therefore has no status. A change has one record before it and one after.
- A slow or failed disk would otherwise delay or refuse queries that do not need it. After 50 ms or an error a peer writes the record too, and the reader drops copies by request id.
- An export reads each tile alone. Widening those reads to minutes leaves 12 records of packets for a trace on 6 hosts.
- Rotation libraries rename the active file and do not sync it, so they fit neither the copies nor the promise.
- Without TLS there is no name, and no log.

A record that no peer has copied yet, about a second's worth, is lost with its disk. A reader can fill the 1 GiB, under their own name, and so push out older records.

## Cost

`go test ./tests/access -run '^$' -bench CachedQuery -benchtime 400x`, with `-collector` for the parent commit: one cached trace over mutual TLS. Three collectors and the client share 2 cores of a busy
virtual machine. One write with its fsync takes 0.16 ms there (`BenchmarkWriteRecord`). The runs alternate. Not measured under the ingest of a full site.

| | median, ms | p99, ms | processor time of all collectors, ms |
|---|---|---|---|
| Without the log | 2.26, 1.40, 1.71 | 5.4, 4.6, 3.1 | 2.58, 2.40, 2.95 |
| With it | 2.46, 2.06, 1.93 | 14.6, 6.2, 5.4 | 2.88, 2.85, 3.28 |

A generated log of 1,070 MiB was cut to its limit, and a new collector copied it over loopback in 7 s. A filter over all its 3.1 million records took 15 s, and one day of 12,500 records 0.25 s.
Both collectors stayed below 120 MB (one run, on the same cores under load).

## Wrong guesses

- That a check after the handler's own confirmation of the catalog suffices. A collector that cannot confirm it may still relay a peer's answer, and `GET /api/v1/segments` confirms nothing.
- That a revoked agent may exit like one with a wrong role. It would stop capturing until its new file arrives, so it spools instead.
- That the age of the catalog can be judged when the response starts. A query that outlived its collector's majority then waited 2 s more, and ended after 10.8 s with a plain 503.
  The age now counts at the start of the request, and an answer that cannot be released becomes a `refused` one.
- That back-to-back queries show the cost. Both builds took 10.6 ms, the wait for a shared confirmation of the catalog.
