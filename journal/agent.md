# Live agent

## When a range may be sealed

A fixed lag behind the ring's block timeout trusts a kernel timer, and is wrong after the process was paused. TPACKET_V3 keeps
the open block's packet count in shared memory, so the agent reads it: a count of 0 proves that nothing is waiting, and
otherwise the watermark is the last packet read. The remaining 125 ms cover only the time between a packet's timestamp and
its enqueueing. A packet later than that counts as dropped. Moving its timestamp forward would keep its bytes, but could put a
reply before its call.

## Where drops belong

The kernel's drop counter is read at the oldest block, but the drops happened after the newest. Charging them to the segment
being sealed would mark the wrong time and call the real gap covered. The count is therefore attached to the block just
released, and delivered a whole ring later. With 50 ms blocks at 5,000 packets/s, a 3 s SIGSTOP lost nothing, and a 9 s one gave
one uncovered range of 2.6 s with 13,457 packets.

That design assumed that the kernel drops only when the ring is full, which the fault tests disproved: one packet in five
million was lost at a block retirement with room left, and its segment had a drop count of 0. The cause is probably a race
between the kernel's room check and its block timer (not confirmed). A drop without a full ring now marks all time since the
previous reading of the counter, and one before an overflow is located by the blocks' `TP_STATUS_LOSING` flag. The same review
found that a short overflow across a tile boundary marked only its first tile.

## Sync before upload

Uploading while the spool syncs would save a few milliseconds. After a crash the agent would then declare a range uncovered
that collectors hold. The spool's last segment is the only state, so there is no second file to keep consistent.

## Clock steps

The first design recorded a step and gave up the ambiguous range, because queries use the host's raw clock. It dropped every packet
until the clock passed its earlier value: a day, after one wrong jump of a day. The constraint is that each instant of a host has one
immutable content. Options, of which only the last was built:

| option | why not |
|---|---|
| Subtract every step | A host that boots with a wrong time keeps it. |
| Use the collectors' clock whenever the host's differs | Unsynchronized collectors would silently shift every host's times, and one jump of their clock would reach the whole site. |
| Slew back any lead | A lead of a day takes ten days at 10%, with copies that no longer join at the peers. |
| Let the second pass replace the first | It changes complete answers, and hides acknowledged packets. |
| The collectors' clock only decides whether a step is followed; short leads are slewed; a followed jump starts an epoch | Chosen. |

Leaving a long skipped range without an owner is what makes a site-wide wrong jump recoverable: the epoch after the correction claims
it. What cannot be stored is the second pass over time that was really captured. Those packets go to capture files beside the
spool, and the catalog marks the time, so answers about it are partial.

Two mistakes. The end-to-end test lost one packet of 150, in a segment that the new epoch owned only in part, so epochs now start and
end at tile boundaries. And the first version took any timestamp 50 ms in the future for an unseen step, which broke the live stand-in,
whose tap runs 400 ms ahead. Steps are tested with simulated clocks against real collectors; no machine's clock was stepped.

## CPU

The guess was that encoding dominates. It was a tenth of the profile; wake-ups and system calls on a virtual machine were most
of it. Agents in one row group ran side by side on the same 5,000 packets/s, three intervals each, on an oversubscribed
32-core machine. Groups are not comparable with each other.

| group | variant | percent of a core |
|---|---|--:|
| 1 | blocking `poll`, GOMAXPROCS 32, 50 ms blocks | 5.9 to 6.0 |
| 1 | GOMAXPROCS 2 alone | 4.7 to 5.3 |
| 1 | the runtime's network poller alone | 4.4 to 4.5 |
| 1 | both | 2.7 to 3.4 |
| 2 | both | 2.7 |
| 2 | with GOGC=300 (8 MiB more; rejected) | 2.5 to 2.6 |
| 2 | with the spool on tmpfs (not durable; shows the cost of the sync) | 2.3 |
| 2 | with GOMAXPROCS 1 | 2.2 to 2.3 |
| 3 | GOMAXPROCS 1, 50 ms blocks | 2.3 to 2.7 |
| 3 | GOMAXPROCS 1, 100 ms blocks, built without cgo (chosen) | 2.0 to 2.2 |

Longer blocks would delay every answer. A later profile gave encoding 26%, the runtime's monitor thread 17%, the spool 12%, and allocation
with garbage collection 11%. Three changes were then made and measured only together: one allocation for a tile's packets, 6 MiB of ballast,
and no backlog polls while the spool is empty. Side by side, six intervals: 1.50 to 1.79% before, 1.31 to 1.60% after, for 5 MiB more.
The build of group 3 took 1.46 to 1.75% in the same runs, so most of the difference from that group is the machine and the traffic.
Before the changes, a one-core machine of the cluster gave 2.3% at 5,500 packets/s.
