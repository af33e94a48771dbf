# The archive in object storage

## Problem

Root-cause reports are due a month after an outage, and segments lasted 72 hours. A month in three copies takes 200 to 300 TB of collector
disks at 600 hosts. The targets: the same bytes from archived time, p99 1 s for a failure at 30 ms a request, 22 bytes a message,
10% more cores, and a small catalog for 35 days of 3,000 hosts.

## Options

Only the chosen options were built. The others were rejected by reasoning, except where they have numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is uploaded | Confirmed windows, by the host's owner | Partition files: they differ between collectors, so the archive would get three copies. |
| When | Every ten minutes | At expiry: three holders race, the backup lacks 72 h, and an outage shows only when the disks fill. |
| How objects are found | Their names, by one listing for each period of ten minutes | An entry for each in the catalog: 15 million for 35 days of 3,000 hosts. A fixed key for each host and period: late data would overwrite an object, and a paused writer could undo that. |
| What the catalog says | `Archived`, `Downtime` and `Evicted` ranges for each host, and one entry for each period | `Expired` with an overlay in the reader: it changes every coverage version, which invalidates the derived records, and any import may take expired time. |
| Two clusters | Each writes and deletes only under its own id, and reads the others' | A lease on the whole archive: a test cluster with a short retention could take it, and delete the evidence. The price is that nothing deletes a lost cluster's objects. |
| Verification | After the write, and again before the eviction | Only after the write: an object that is damaged in the 72 h between them is then lost. |
| Client | minio-go, with credentials only from the environment | The AWS SDK, also under gocloud.dev: its default chain asks the instance metadata service. |

Eviction changes no coverage version, so derived records stay valid. They are stored in the blocks of their segments, and a query gets both by one request.

A cluster that is restored owns only archived and expired time. What the lost cluster had not archived reads as `not_captured`, or as
`unavailable` once its agent continues.

## Measurements

`go test ./tests/archive -run - -bench Site -benchtime 1x -seed N`: three collectors, a replay of 24 hosts (62,000 messages/s), SeaweedFS 4.18 and
a proxy that adds 30 ms, all on three shared cores. `--retention 24s`, so objects hold 6 s instead of ten minutes. After the eviction of everything,
all collectors restart, and take 135 failure queries. Nothing was tuned on these seeds.

| Seed | Bytes a message | Failure p50 / p99 | Requests a query | Cores with; without an archive |
|--:|--:|--:|--:|--:|
| 70001 | 24.8 | 96 / 457 ms | 19 | 0.65; 0.58 |
| 70002 | 25.4 | 80 / 505 ms | 19 | 0.81; 0.61 |
| 70003 | 25.5 | 96 / 418 ms | 19 | 0.82; 0.60 |

The block cache holds this whole archive, so only the first queries, which make the p99, are cold. No larger site was measured.

**Cores.** The comparison gives 12% to 35%, above the target. It overstates the cost at the default retention: the live pass looks back further
than 24 s, so it reads evicted time, and the periodic work runs 100 times as often. CPU profiles of 45 s at `--retention 60s` have
3.5% of the samples in package `archive`, of which 1.8% are those reads of the live pass, 0.8% in the HTTP client and 0.2% in retention. That suggests
about 3% at the default. It was not measured there.

The first baseline had the same short retention without an archive, and took 1.24 cores against 0.79 with one, probably because each expiry
invalidates the results beside it. The baseline now expires nothing.

**Bytes.** The target of 22 is missed. For seed 70001, in blocks of 4 s and without the derived records:

| Encoding | Bytes a message | ns a message |
|---|--:|--:|
| Segments as stored | 23.3 | 0 |
| Zstandard over them (chosen, for the headers of idle hosts) | 23.3 | 96 |
| Zstandard over segments with uncompressed columns | 24.1 | 592 |
| Each column joined over the block, default level | 22.4 | 586 |
| The same, better level | 21.8 | 815 |

I had guessed that the templates, which every segment repeats, were the waste. They are under 1 byte; payloads take 16.2 and times 3.5. Reaching 22 needs the last row,
which costs about 8% of a collector's 10 µs a message, a second segment format, and no derived records.

**Memory.** A constructed state of 3,000 hosts and 35 days, each with five downtimes, has 2.4 MB of JSON and 5,040 periods. Decoding it allocates 3.3 MB, and an
update takes 4.5 ms (`TestCatalogOf35DaysAnd3000HostsIsSmall`). The rest is computed, and does not grow with the archive: caches of 128 and 16 MiB, and two writers
with about three buffers of 32 MiB each.

## Faults

| Test | Faults | Seeds run |
|---|---|---|
| `TestFaultSchedulesLoseNothing`, in virtual time | Restarts; failed requests; lost, truncated and corrupt writes; corrupt reads; expiry under a hold | 70000 to 70023 |
| `TestArchive/seaweedfs/faults`, with real processes | SIGKILL and SIGSTOP during import, archiving, eviction and expiry; failed, slow, lost, truncated and corrupt requests | 70000 to 70018. In the last 16, 1,511 requests were disturbed, and 1,328 complete answers equalled those of the capture files; 598 were partial. |

What went wrong:

- Listings were cached until the catalog changed. A directory that had been unmounted therefore stayed empty after its return. They now last 10 s.
- The first virtual schedule read everything back under its archive retention of 50 s, which took up to 55 s. Its data expired on time, and the test failed.

Incidents' examples are not held automatically. A hold keeps three minutes on each side on every host, about 14 GB a copy at 600 hosts, so a useful
budget needs holds that live only in the archive.

## Held time in a damaged object

The final promise check (seed 53206) damaged an object before its eviction, and later destroyed the cluster. The verification had found the damage, but wrote again only the time that it was about to evict.
A hold kept the rest on the collectors, so the new cluster lacked it, and said so. A failed verification now reverts the host's whole period, except what is evicted. An object that has only held time is still never verified a second time.
