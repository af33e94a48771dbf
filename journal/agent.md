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

## Detailed rules: capture and import, as of `5f4e611e`

Segments follow each other without gaps, and one with packets never crosses a tile boundary. Each is sealed 125 ms after its end, synced to the spool, then uploaded, and resent until
two collectors have synced it. Segments of the last two seconds go first; the backlog uses what they leave of the rate limit, and pauses when a collector asks.
A segment holds at most 512 KiB of packets, or one second of `--upload-rate`, so an uplink of 150 kbit/s suffices for it. Every copy that goes to a further
collector counts towards the rate.

The agent never stores its own uploads: it excludes each collector's address and port before it connects, also inside tags and tunnels, and recognizes a translated connection by its reserved local port. If the host translates both that port and the collector's endpoint, it recognizes the first bytes, so the handshake is captured. It cannot see into
an encrypted tunnel, so capture the interface inside that tunnel, or another one. It runs Go code on one core at most, and uses about 110 MiB besides its rings.

| event | result |
|---|---|
| Collector dead, paused or unreachable | The upload also goes to the next collector: at once after an error, after about 400 ms of silence. |
| All collectors unreachable | Segments wait in the spool. |
| Restart or kill | The epoch continues, the spool is resent, and the downtime is uncovered until an import or a second agent fills it. After more than 5 minutes a new epoch starts, which needs a catalog majority and follows the old one's backlog. A kill adds the last half second at most, or more if the disk is slow. |
| Pause | Nothing is lost until the ring is full. |
| Ring overflow above 50 ms | Uncovered. |
| Shorter overflow, or single packets that the kernel drops | Every segment that may lack a packet has a drop count of at least 1, so the counts can add up to slightly more than the loss. |
| A packet reaches the ring after its range was sealed | It counts as dropped. |
| Full spool or disk error | The spool keeps what it has. New packets are dropped and their range is uncovered. |
| A spool file cannot be read | The other files are uploaded. The agent tries it again every 10 s, or at its next start if it was unreadable at this one. |
| Spool lost or damaged | Its unacknowledged segments stay missing. An empty spool starts a new epoch. |
| Two agents under one name | The second spools, and takes over when the first stops. It also fills the downtime that the first has uploaded. Time that the first covered is rejected, also before a takeover once its spool is three quarters full. |
| Link down, or a paused mirror port | Covered, without packets. A query may find it interrupted. |
| Interface removed or absent | Exit status 1, so that a service manager starts the agent again. |
| The collectors have certificates of another authority, as while credentials are replaced | Segments wait in the spool, and the log names the cause. `--read` exits with status 2. |
| A collector refuses the host's name or a segment | Exit status 2. The spool is kept. |

A second process can appear in an agent's epoch: on a copied or restored spool, in a memory clone, or after a revert to a snapshot. The first shows at the agent's start, and the
others at the first segment in which the two differ. The later process then sends all its remaining segments under a *fork* of the epoch, and the cluster stores both captures.
Time in which the fork has a packet that is not served is `not_understood` until you choose one, and so is all later time while both upload.
The cluster knows nothing of an agent before it reaches a collector, so until then its clone's capture is served as the only one.

A count of dropped packets that no collector has received is kept in `SPOOL-DIR/unreported-drops`, and reported after a restart.

The agent uploads to one cluster: that of most of its `--collectors` at its first start. It keeps the id in `SPOOL-DIR/cluster.json`, and changes it only if no known address
responds for that cluster and most respond for another, or if `--collectors` has only new addresses. Otherwise, delete the file and restart the agent.

`--read` gives the cluster the packets and the coverage that `explain --captures` sees in the same files, except that a silence which
reaches over 10 s into the future is not covered. The epoch is a hash
of the decompressed content and link type, so an interrupted import can be repeated and stores nothing twice. No spool is used. The exit
status is 0 once every segment is acknowledged. If the cluster already holds a different capture for part of the time, or a running agent owns a future part, the
rest is stored and the exit status is 2. It is also 2 if the epoch is removed during the import. An import waits for a running agent's backlog of its time, which may be
downtime; a stopped agent's backlog counts as a different capture. An import needs a catalog majority, and claims no time between its files.

If the captures of a host's interfaces start or end at different times, their coverage can depend on the ports of the
published model. Without a model, such an import exits 2.
