# A damaged file of one interface gave a complete, empty answer

Found by an independent tester (a model) of the clients: `clients-damaged-file-of-interface-ignored`. `eth1.pcap` was empty, zero-filled or cut before its 32nd packet, and the answer was complete with 0 of 25 traces.

**Cause.** A directory's unreadable files were skipped, since the newest file of a rotation is often empty. A series of few packets lacked no time, even if it was cut.

**Fix.** A cut series lacks all time after its end. A file without a readable packet has no time at all, so only its name tells a rotation from an interface. It is an error unless it equals a readable file's name
apart from counters and times. A single digit after a letter counts as an interface's, unless two files of one series differ in it.

Uncovering the whole host instead of the error was the alternative; it gives the same empty result with a less direct message.

**Tests.** `TestUnreadableFileIsAnErrorUnlessItContinuesARotation` and `TestFileOfAnInterfaceThatIsCutEarlyEndsTheCoverage` failed before. The case holds.

**Cost.** `cap1.pcap` beside an empty `cap2.pcap` is now an error, which asks to remove the latter.
