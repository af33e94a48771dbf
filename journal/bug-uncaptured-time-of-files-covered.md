# Bug 4.3: time that no file had captured counted as covered

**Found by** independent testers (models) of the agent, of the known limits, and of field inputs.

**How it showed.** Answers were complete and lacked requests when a rotated file of a second interface was absent, when an absent file
was shorter than twice a silence beside it, and when two pcapng files had been joined with `cat`.

**Cause.** Coverage was the union of all files, an interval was judged only by silences and TCP sequence numbers, and a file had one hull
for all its sections.

**Fix.**
- Each section is indexed as a file.
- Files are grouped into series that do not overlap. Time that one series lacks is uncovered, unless a series that covers it has the
  same flows where both run, as after an overlapping restart or with an excerpt.
- An interval is uncovered if a counter in the names skips, if both sides declare their ranges, or if a whole file would fit in it and
  no flow proves otherwise.

**Tests.** `TestCoverageOfRotatedFiles`, `TestSectionsOfOneFileCoverLikeFiles`, and the field input `pcapng-interval-between-sections`.

**Cost.** The packets of the other interface in such a hole are not served, as an uncovered segment holds none. A second tcpdump that
has died and an interface that has become idle give identical files; both now read as `not_captured`, with the remedy in the detail. An
import whose coverage changes by this is another epoch than under the previous release.

**Left.** With arbitrary names, rotation by size and only UDP or short connections, "a burst filled a file that was deleted" and "nothing
was sent" give identical files if the interval is within the ordinary silences and below half a file's length. So do an idle interface
and one whose series has under 32 packets.
