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

Subtracting steps from timestamps would keep every packet, but queries use the host's raw clock, and a host that booted with a
wrong time would keep it. The agent records the step and gives up the ambiguous range instead.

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

The target of 2% is missed narrowly. Longer blocks would delay every answer.
