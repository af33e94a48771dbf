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
and one whose series has under 32 packets. `TestShortAbsentFileWithoutACounterIsUncovered` is expected to fail.

## Regressions of the first fix

An independent tester (a model) of these fixes found four ordinary sets of files that had become partial.

| files | cause | fix | test |
|---|---|---|---|
| One dumpcap on two interfaces | Its files overlap by 250 ms, so they became two series | `mayFollow` allows a consecutive counter or a short overlap | `TestOverlappingFilesOfOneDumpcapAreOneSeries` |
| A short capture of a management network | Any flow of its own uncovered the rest | Beyond its ends, a series counts only if its flows share a port with the other's | `TestShortCaptureOfOtherPortsUncoversNothing` |
| `dump-10-01`, `dump-10-03` | The minute was read as a counter | A part of a time is none | `TestCoverageOfRotatedFiles` |
| `tcpdump -G` with two packets a file | Every silence could hold a file | It must also exceed the longest silence by a quarter | `TestRotationsOfAQuietHostAreCovered` |

An import now warns if it leaves packets out.

## A second interface with another protocol of the application

The second of those fixes left its time covered if that capture started late or ended early. The files equal those of a management network, so the model
decides: a series also counts beyond its ends if one of its own sampled flows has a described port. An import gets the ports with the description of its host.
Without a published model it cannot know the coverage, and exits 2 unless it is forced.

**Tests.** `TestShortCaptureOfOtherPortsUncoversNothing`, `TestImportCoversByThePortsOfThePublishedModel`.

**Cost.** Such an import hashes its files twice. The flows are sampled at eight times, so a described flow that is absent from all samples is missed.

## Known issue 4.3: a short absent file without a counter

| evidence that was unused | rule | test, which failed before |
|---|---|---|
| A file that ends at a size, or by hand, ends after an arbitrary packet, and not at an arbitrary time | Unless the files are rotated by time, a silence that follows under 1% of the packets needs a flow that continues across it | `TestShortAbsentFileWithoutACounterIsUncovered` |
| A connected UDP socket counts its datagrams in the IPv4 identification | Where each step on both sides is 1, it is a sequence number: it shows an absent file, and proves a long silence | `TestIdentificationOfDatagramsShowsAnAbsentFile` |

**Cost.** In traffic with long bursts and without numbered flows, up to 1% of the rotations by size are uncovered although no file is absent. So are more of those by time, if the names have no time.

**Left.** Without a counter, a numbered flow or a peer's capture, an absent file that is as short as a common silence gives the same files as that silence
(`TestAbsentFileAsShortAsACommonSilenceIsUncovered`, an expected failure). Uncovering every such interval would make each rotation of a quiet host partial.
