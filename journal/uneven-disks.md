# Uneven disks, rebalancing, and repair to all collectors

All figures are from the tests of `collector/capacity_test.go` and `placement/weights_test.go`, in virtual time. They were tuned on `-virtual-seed` 0 to 5.

## Placement

With two of six disks four times larger, the small ones were full at half of the capacity.

| Option | Outcome |
|---|---|
| Weights by free space | Rejected. They change all the time, and a reader finds a segment by the weights under which it was written. |
| Weighted rendezvous hashing by capacity | Rejected by calculation: it is exact for one copy, but with three it gives a large disk too few. |
| Pareto sampling by capacity (chosen) | The first disk is full at 97.6 to 98.8% of the capacity, in four layouts with and without zones. Equal weights give the earlier ranking. |

Capacities travel in heartbeats, so the catalog and the agents are unchanged. Free space only corrects the rest: a disk without spare space is the last choice in its zone.

## Rebalancing

Expiry evens out the disks within a retention period, so only a disk that is 90% full moves segments. The three holders of a segment are often full together, and choose the same target. Each would then
see three other copies, and delete its own. The deletion of surplus copies had avoided that by a ranking on which all agree, which weights and free space do not allow. Both now mark their copies before they count those of the others.
With the marks alone, the holders chose the same segments and blocked each other, and 5 of 24 runs of the test left a disk full after a minute. One holder in each zone now moves each segment: 0 of 24 (half of them with `-virtual-seed` 30000 to 30011).
Without a margin at the targets, two full disks kept passing the same 1% to each other.

## Repair

Eight collectors with input links of 1 MB/s; one is replaced by an empty one. The share of all links that repair used, in three runs:

| Variant | Share |
|---|---|
| Before | 0.21 to 0.23 |
| A holder leaves another's share to it while that is repairing | 0.24 to 0.27 |
| The target is the first in rank after the holders | 0.44 to 0.49 |
| Both | 0.56 to 0.63 |
| The former, and a target by an independent ranking (chosen) | 0.62 to 0.67 |

The replacement holds none of the remaining copies, so it still takes N/(N-2) times its share, and heartbeats take 8% of so slow a link. With 12 collectors at 2 MB/s and 90 MB lost, the share was 0.73 to 0.77 (`-virtual-seed` 30000 to 30003).
No query ran meanwhile, and no real link or disk was measured.
