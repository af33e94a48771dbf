# Segment encoding

Disk capacity limits retention, and decoding is on every query's path. The targets were half the bytes of pcap with zstd and
more than 3.3 million packets/s per core, without any knowledge of the application protocol.

## Headers

Per-flow templates with predicted fields leave 5.5 bytes per packet on a kernel capture: 2.4 for the nanosecond timestamp, 1.2
for residuals, 0.8 for the flow, 0.5 for the length, 0.3 each for masks and templates. Payloads are three quarters of a segment,
so the remaining experiments were about them.

## Payloads

Bytes per packet of whole segments of 250 ms, with only the payload transform changed. *Kernel* is tcpdump on 40 real TCP
connections; the next two are busy hosts of `kilnsim simulate`; *sparse* has 137 packets per segment.

| transform | kernel | signalling | random application | sparse |
|---|--:|--:|--:|--:|
| pcap + zstd, for reference | 53.7 | 39.2 | 38.5 | 41.9 |
| none | 26.1 | 18.5 | 18.3 | 24.5 |
| sorted by flow | 24.4 | 17.8 | 17.9 | 24.3 |
| grouped by length and transposed | 23.9 | 20.8 | 20.5 | 25.0 |
| **first 20 bytes minus the flow's previous payload** | 22.1 | 16.5 | 16.9 | 21.5 |
| the same for all bytes | 23.7 | 16.7 | 17.2 | 21.5 |
| all bytes minus the flow's previous payload of equal length | 22.7 | 18.0 | 18.4 | 22.9 |
| 20-byte difference, grouped by length and transposed | 19.8 | 16.3 | 16.9 | 21.5 |
| 20-byte difference, sorted by flow, one zstd frame per byte position | 22.2 | 14.8 | 15.6 | 23.3 |

Transposition was expected to win, and alone it is worse than nothing on three inputs of four. The last two rows save up to
10% on some inputs and nothing on others, and would make the decoder gather single bytes (their decoders were not built).
The 20-byte difference decodes in place with five word operations, so it was chosen. Sparse traffic misses the target
narrowly, at 51%, because each segment defines its templates again.

## Decoding speed

The profile is flat: reconstruction 41% (checksums 8%), zstd 25%, allocation and collection 14%, and SHA-256 6% before it was
replaced by XXH3-128. An unkeyed hash proves nothing about origin, and a segment is hashed at every hop. Neither that change
nor pointer receivers and a branch-free checksum tail could be resolved by timing: alternating runs on the shared machine
ranged from 2.8 to 4.4 million packets/s for one binary. The result is level with the target rather than clearly above it.
Not tried: skipping checksums for readers that only parse, and decoding into a caller's buffer.
