# A damaged file of one interface gave a complete, empty answer

Found by an independent tester (a model) of the clients: `clients-damaged-file-of-interface-ignored`. `eth1.pcap` was empty, zero-filled or cut before its 32nd packet, and the answer was complete with 0 of 25 traces.

**Cause.** A directory's unreadable files were skipped, since the newest file of a rotation is often empty. A series of few packets lacked no time, even if it was cut.

**Fix.** A cut series lacks all time after its end. A file without a readable packet has no time at all, so only its name tells a rotation from an interface. It is an error unless it equals a readable file's name
apart from counters and times. A single digit after a letter counts as an interface's, unless two files of one series differ in it.

Uncovering the whole host instead of the error was the alternative; it gives the same empty result with a less direct message.

**Tests.** `TestUnreadableFileIsAnErrorUnlessItContinuesARotation` and `TestFileOfAnInterfaceThatIsCutEarlyEndsTheCoverage` failed before. The case holds.

**Cost.** `cap1.pcap` beside an empty `cap2.pcap` is now an error, which asks to remove the latter.

## Interfaces with longer numbers

An independent tester (a model) of decoding found `decoding-damaged-file-of-numbered-interface-ignored`: any two digits counted as a counter, so an empty `ens224.pcap` continued `ens192.pcap`.
The rule was also too strict: an empty `dump.pcap` beside dated files, or `dump-Wed.pcap` beside `dump-Mon.pcap` and `dump-Tue.pcap`, was an error, which it was not in the release.

**Fix.** Names are compared by token, without their dates and times. A token may differ if two successive files of one series differ in it, or if it is a separate number that differs by 1. The name may also lack the rotated tokens.
Requiring only successive numbers, as the case suggests, would accept `ens33` and `ens34`.

**Test.** `TestUnreadableFileIsAnErrorUnlessItContinuesARotation` has 13 more rows, and failed before. **Left.** `eth-0` and `eth-1` equal a rotation. An empty `d10.pcap` beside only `d9.pcap` is an error.

## More spellings of a time

An independent tester (a model) of inputs found `inputs-empty-rotated-file-is-refused`, a regression of the comparison by token: the empty newest file of `tcpdump -G` was an error with `%H%M`, `%H.%M.%S`, `%Y/%m/%d/%H` and `%Hh%Mm`.

**Fix.** `nameTime` knows the last three. Four digits may also be a port, so they count only if both names are valid times whose distance is whole hours or divides an hour. Any two valid times would accept `port-1433` and `port-1521`.

**Test.** `TestUnreadableFileIsAnErrorUnlessItContinuesARotation` has 9 more rows, of which 6 failed before. The case holds. **Left.** `vlan-1000` and `vlan-1100` equal a rotation.
