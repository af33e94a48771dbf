# Random access to capture files

An offline query touches a few tiles of some of 600 hosts. Loading files whole costs memory in proportion to the site.
Bisecting a pcap file needs a guess at record boundaries and sorted packets, and never notices a truncated file. So each host
gets one validating pass on first use, which records the time range of every 32 KiB.

gzip and zstd streams cannot be entered in the middle, and decompressing from the start for each window is quadratic. Their
content goes to memory up to a limit, then to an unlinked temporary file.

Reading one second from each of 600 hosts (links to one 3.3 MB capture, one core, one run on an oversubscribed machine) took
1.5 s and 24 MiB as pcap, and 22 s and 340 MiB as gzip.

## Absent rotated files

"Any flow skips sequence numbers between two files" is the wrong test: with tap loss, some slow flow is likely to have lost its
last packet before the rotation, and every query across it would be partial. A skip counts only if the interval between the
files is at least half of the time in which the flow was unseen, which holds for every busy flow when a file is absent.

## Length fields

The first parser believed an IP total length above the frame's wire length and reported the difference as cut bytes. One public
capture has five such frames, and counted 64 bytes more than tshark. The frame's length now wins, except for a packet quoted in
an ICMP error.
