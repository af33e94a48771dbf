# Slot length and the number of copies

## Slot length

A host's segments go to the same three collectors for one slot. Long slots keep a query's neighbouring tiles on one disk;
short slots spread a hot host. The target is that the busiest collector takes at most 1.3 times the mean over a minute while
one host has 20 times the traffic.

`BenchmarkImbalance` computes that ratio from the ranking for 200 minutes (median / p99):

| slot | 6 collectors, 20 hosts | 12 collectors, 60 hosts | 12 collectors, 600 hosts |
|---|---|---|---|
| 1 s | 1.09 / 1.18 | 1.10 / 1.18 | 1.02 / 1.04 |
| **2 s** | 1.13 / 1.26 | 1.15 / 1.25 | 1.03 / 1.05 |
| 4 s | 1.18 / 1.33 | 1.21 / 1.38 | 1.04 / 1.07 |
| 10 s | 1.28 / 1.53 | 1.33 / 1.65 | 1.06 / 1.11 |
| 60 s | 1.59 / 1.80 | 1.92 / 2.18 | 1.16 / 1.25 |

At 600 hosts any length would do; small sites decide. 2 s is the longest that meets the target at all three sizes. One run of 12
collector processes and 60 uploaders for a minute gave 1.12 in stored bytes. The cost of short slots for queries, a peer read for
a neighbouring tile across a slot boundary, was not measured here.

Ingest does not decide either. `BenchmarkLiveIngest`, three alternating runs, in thousands of packets/s per core: 1 s slots 330, 354, 311;
2 s 375, 354, 354; 4 s 371, 344, 360. We expected 4 s to gain, since the index reads two neighbouring tiles per slot; it did not show.

Rotating through a fixed order of the collectors would balance better than hashing, but one added or dead collector would then
change nearly every slot's ranking, and reads of old data would have to ask everyone. It was not built.

## Two copies against three

`BenchmarkIngest` with two collectors stores two copies, and with three collectors three, at the same load per collector.
Three alternating runs, in packets/s per core:

| segment format | two copies | three copies |
|---|---|---|
| 37 bytes per packet | 613,000, 645,000, 726,000 | 457,000, 480,000, 410,000 |
| 16 bytes per packet | 736,000, 754,000, 727,000 | 623,000, 625,000, 647,000 |

Both rows leave out the search index, and that benchmark is gone. `BenchmarkLiveIngest` includes it: four collectors built for two copies gave
397,000, 461,000 and 365,000, against 375,000, 354,000 and 354,000 with three. The third copy thus costs about 12% more CPU time, and 50% more disk. We keep it. An acknowledgement needs two
copies, so with only two writes every slow or paused collector would delay it by the 250 ms hedge. And at full load, replacing a
collector's 5.8 TB takes hours, during which one bad sector would lose acknowledged data.

## Repair

Repair counts copies wherever they are, instead of making the top three ranks hold each segment. The latter would copy a share
of all old data to each new collector, and append-only files cannot give the space back. The first design had the collector that
took an upload report a missing third copy; that fails when the same collector dies. So every holder counts the copies of each new
segment after 2 s, at 32 bytes per segment and peer, and of all its segments when a peer dies, restarts or finds corruption.

Repair and retention conflict: a collector whose copy is younger would send it back to each one that deletes it. Records
therefore carry the cluster's first time of receipt, and repair skips expired ones.

## Owners

A host's records are derived in one pass in time order, so one collector should own it for long. Random ownership gave the busiest of 12 collectors 1.27 times the
mean load, and three of its four reads were remote.

| Option | Verdict |
|---|---|
| Rank by host alone, all three copies | A hot host stays on three disks, and the data of 90afa06 needs a second ranking. Not built. |
| A history of assignments in the catalog, which agents follow | Changes the agents and grows with every move. Not built. |
| The owner takes the place of the third in the slot's ranking | Chosen. Agents are unchanged, and a reader that knows no owner still finds two holders, so the catalog needs only the current assignment. |

A fixed copy of a host with 20 times the traffic would, by calculation, put 1.5 times the mean on its owner (60 hosts, 12 collectors), against the promised 1.3. Such a
*heavy* host keeps rotating all three copies, and its owner reads remotely. `TestHotHostKeepsTheDisksBalanced` computes the result for three sites.

The balancer moves one host at a time from the busiest to the idlest collector. It starts at 1.12 times the mean and stops at 1.03, so steady traffic moves nothing.

## The store of derived records

It is a second instance of the segment store, with the variant in the epoch field. That gives checksums, recovery, flat memory and expiry by partition without new
code, for 120 bytes of overhead a record. Records wait up to 500 ms in memory, where they are already visible, and then take one write and one call to each holder.
A record that a query writes for old data stays on disk for a retention period from then, though no reader accepts it once its time has expired.

## Detailed rules: uploads and owners, as of `5f4e611e`

An agent sends each segment to one collector, chosen by hashing its host and 2 s slot, so a busy host rotates over all of them. That collector checks
it, writes it to three *holders*, drawn in proportion to their disks, and acknowledges it **after fsync on two**. A write without two copies after 250 ms also goes to a spare collector, and
an agent without a response after 400 ms also tries the next one. Both delays grow up to tenfold while every collector is slow. An agent avoids a collector
that has failed until a probe succeeds: after 2 s, doubling up to 30 s. If all fail, it retries after 0.1 s, doubling up to 1 s, with jitter.
A failed upload can leave one copy, which is served once another collector takes a second. If an upload may stay at two copies, both holders are told before
the acknowledgement, so that either serves it alone.

One collector *owns* each host: it holds a copy of its segments, and derives its records as they arrive. Hosts move once the busiest owner, weighted by
its speed, exceeds the mean by 12%, and at once when their owner is down. A move copies no data. A host with over four times the mean traffic moves only if no other can. A host with more than one collector's share of all
traffic has no fixed copy on its owner, so that the disks stay balanced.
