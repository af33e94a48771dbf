# Statistics covered seven years of a clock step

Found by an independent tester (a model) of the operator's tools: `operations-import-across-clock-step-stalls-archive`. An import of 284 bytes covered seven years, and its collector archived nothing else for hours.

**Cause.** The limit of 24 hours without a packet did not apply to a pcapng file whose statistics declare a range. Those take their times from the same clock as the packets.

**Fix.** It applies to every file, and also between an end of the declared range and the nearest packet, since a clock may be set before the first packet.

**Test.** `TestStatisticsDoNotCoverAClockStep` failed before.

**Cost.** A host that is really silent for over 24 hours is not covered then, as with a file without statistics. This change does not repair such time that is already imported.
