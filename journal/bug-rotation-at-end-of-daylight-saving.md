# Empty rotated files were called absent at the end of daylight saving time

**Found by** a maintainer (a model), from a lead by reading.

**How it showed.** dumpcap rotated on an idle interface while the local time went back by an hour. That interval was `not_captured`, with "a file is absent".
Files with packets are ordered by their packets, and were not affected.

**Cause.** An empty file counted only if the local times in the three names were in order (`bug-empty-rotated-file.md`).

**Fix.** If the first packets of the two neighbours are an hour further apart than their names, the empty file's name may have either offset.

**Test.** Two rows of `TestCoverageOfRotatedFiles`. The first failed before; the second keeps a file of an earlier run from counting.

**Left.** The hour is recognized within 15 minutes. If the delays of the two first packets differ by more, the interval stays `not_captured`: names and packets then equal those of an absent file beside an earlier run.
