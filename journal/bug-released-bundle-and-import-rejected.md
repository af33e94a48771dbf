# A bundle of the previous release failed verification, and a repeated import was refused

**Found by** independent testers (models) of the fixes of exports and of the agent.

**How it showed.** `verify` called an intact bundle of solver revision 3 altered if it held a failed connection attempt. After one file was
imported by this release and then by the previous one, this release refused it too.

**Cause.** The check of observed steps, which only other revisions reach, wanted the packet to state the step's type; a SYN has none. The
import preferred the earlier release's id whenever the catalog listed it.

**Fix.** A connection attempt matches by its wire identity. The earlier id is used only if the present one is not listed, or if the collector is of that
release. An earlier agent still exits 2 on a file that this release has imported. The golden bundles of
revision 3 stay in the tests.

**Tests.** `TestBundlesOfTheThirdReleaseAreIntact`, `TestImportKeepsItsIDBesideThatOfAnEarlierRelease`.

**Open.** Where a fix of the decoder changes a step (bytes that are not UTF-8, some RaSTA pairings, late copies), an intact bundle of revision 3
exits 1, and its trace id may not open. The same test holds that as an expected failure. Checking such a step against the frames is yet to be tried.
