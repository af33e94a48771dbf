# What the fixes of solver revision 4 cost

`kilnsim bench --workload w --query-rate 100 --cold-queries 0` on a workload of `kilnsim simulate --hosts 30 --seed 9701`, on an otherwise idle
32-core AMD EPYC virtual machine. `170a731` and the code of `eae0608` ran alternately, three times each. Every run is listed, in order.

| measure | `170a731` | `eae0608` |
|---|---|---|
| Ingest, thousands of packets/s per collector core | 171, 184, 188 | 158, 169, 160 |
| Peak memory of a collector, MiB | 498, 457, 470 | 532, 531, 534 |
| Failure query, median ms | 6.4, 5.1, 5.9 | 5.1, 4.9, 5.1 |
| Failure query, p99 ms | 28.6, 12.0, 14.7 | 13.2, 12.8, 13.1 |
| 107 failure queries on files, CPU s | 5.41, 2.75, 3.21 | 3.25, 2.61, 3.18 |
| Window query, ms | 244, 135, 193 | 146, 124, 145 |

An import costs about 13% more processor time per packet, and a collector about 60 MiB more. Queries are within the noise, and both builds
scored the same. The workload uses the binary codec; the journal of bug 6.1 has the cost for HTTP. Live ingest was not timed.
