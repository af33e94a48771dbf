# What a directory of captures covers

## Problem

Three accidents gave `complete` answers without failures. A tail of zeros was read as empty packets of 1970, so the file covered 57 years.
An absent rotated file was noticed only through a TCP flow that spanned it, so never with one connection a call. And `HOST.pcap1` and its
successors in the top directory were ignored. In the other direction, a burst of tap loss at a rotation gave 6 to 11 ms of `not_captured`.

## Decisions

| question | options | choice |
|---|---|---|
| A cut or zero-filled file | Refuse it, as before for a cut one; keep the whole records | Keep them. One host's crash then costs that host's tail, not every query. Zeros start at a page boundary, usually inside the last packet, so that packet is dropped too. A test cuts at every byte of the last quarter of a file, with and without zeros. |
| A hole without a spanning flow | Counters in the file names; the ephemeral ports; the length of the silence | The silence. Names were rejected because `1059` and `1100` are consecutive and `1` and `2` may be two manual captures. Linux steps ports by random amounts. |
| An idle site, whose rotation falls into a long silence | Always partial; proof by continuing flows | Flows with half of the packets must continue. One idle keep-alive connection proves nothing about the others. |
| A hole of a few milliseconds | Missing; tap loss | Tap loss up to 50 ms, the agent's limit for a ring overflow. The peers' taps then repair it. |

Left: an absent file that is shorter than twice the longest silence, in traffic without sequence numbers across it, is not noticed.
Sparse UDP traffic with an unusual silence at a rotation is partial although nothing is absent.

## Large frames

BIG TCP frames (up to 512 KiB) exceeded the ring's blocks of 128 KiB. Blocks of 1 MiB would have cut the pause that a 16 MiB ring bridges
from 12.8 s to 1.6 s, because the kernel retires a block every 100 ms however empty it is. Reading `gso_max_size` fails for a veth, where the
peer's setting decides, and growing the ring at the first cut frame loses that frame. So each interface has a second ring of four large
blocks, and a length test in the filter divides the frames. One epoll instance serves all rings, so the agent gained no goroutine.

## Detailed rules: coverage, as of `5f4e611e`

| case | coverage |
|---|---|
| A file ends inside a record, or in zeros after a crash | Up to its last whole packet. |
| Over 24 hours without a packet, as when a clock is set | Not covered, unless a statistics block declares it. |
| Up to 50 ms between two rotated files | Covered. Anything absent counts as tap loss. |
| A counter in the names skips a file, or both files declare their ranges | Not covered. |
| A TCP flow skips sequence numbers between two files, or a UDP flow skips IPv4 identifications that otherwise count its datagrams | Not covered, if the interval is at least half of the time in which the flow was unseen. |
| More than twice the longest silence within the two files; or, without a consecutive counter, both half of the longer file and 1.25 times that silence; or, without a rotation by time either, a silence that follows under 1% of their packets | Covered only if such flows with half of the packets continue without a skip. About 512 KiB on each side are compared. |

The sections of a pcapng file count as rotated files. Files that overlap and hold different flows, as with one tcpdump for each
interface, cover only the time that each of those series covers. A series of under 32 packets or 1 s is exempt, and one whose own flows
have no port of the model's protocols or of the other series, as on a management network, counts only between its start and its end. If an interface was idle
for a long time at either end, join the files with `mergecap`.

A statistics block's drop count applies to every tile with packets since the previous block, since the file does not say when
the drops happened.
