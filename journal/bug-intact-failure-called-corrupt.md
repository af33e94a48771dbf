# Intact UDP failures with unset checksums were called corrupt

**Found by** an independent tester (a model) of the fixes (`invalid-checksums-make-intact-failures-corrupt`). It is a regression.

**How it showed.** The sender's tap of a busy flow had arbitrary UDP checksums. `explain` and `search` were `not_understood`.

**Cause.** `recordCorruptFailures` tested the 16 bits against every datagram of the flow in three tiles of the receiver's tap, and some matched by chance.

**Fix.** A failure of which the receiver's tap has an identical copy is intact. A datagram that the sender's tap holds too is no copy of another one.

**Test.** `TestIntactFailuresWithUnsetChecksumsAreNotCorrupt` failed before. The case and its control hold.
